// Package budget accounts for a node's monthly traffic, forecasts it, and compares
// traffic and disk use with the owner's core.Budget. It performs no I/O and reads no clock.
//
// A budget has three effects, and none withholds what a promise needs:
//
//   - CheckOffer refuses a voluntary rise of the custody count, before anything is advertised.
//   - While the forecast exceeds the traffic budget, Tracker reports IsLimited, and the driver
//     raises core.TrafficLimitChanged. The node then leaves its optional work to others;
//     see core.Context.IsTrafficLimited.
//   - If the required work alone exceeds a budget, ListProblems warns, and the node continues.
//
// The count covers whole IP packets of the peer socket, and an estimate of those of the HTTP API except from a
// loopback address. The forecast continues the rate of about the last day, and adds the remaining backfill. The driver
// keeps the count by day in traffic.json. If that is damaged, the month counts from zero. The publisher's clock
// selects the month once three rounds have arrived, and a month that is shorter than the reset day uses its last day.
package budget
