// Package link measures a node's uplink and downlink, and is the only writer of
// core.Link.
//
// Each direction has one estimate. The packets of live rounds bound it: the link
// carries at least what was delivered, and at most what it delivered while it overflowed.
// A probe refines it with the rate at which a short burst leaves the link. Probes follow
// each change, and become rarer the longer a rate holds. While stored rounds are
// transferred, pings measure the router's queueing delay, to which those transfers
// yield. journal/decisions/link-measurement.md and journal/decisions/link-overload.md have the experiments.
//
// Probes follow each delayed round that did not fill the link too, and otherwise average at most 6 MB a day in each
// direction. One or two slow members do not lower the result of a probe, and a publisher sends one only if the other
// peers are too slow. Probes that meet other traffic lower the estimate only if several sizes agree. Lasting losses
// lower that of an uplink too, unless pings to eight or more random members meet no queue. Peers on the node's LAN
// count only if the rounds come from there. Only the losses and delays of members, and of peers that the node dialed,
// count toward the estimates. Until the first result, which takes seconds, a node assumes 25 Mbit/s. If that
// cannot carry a full round in every interval, a publisher assumes four times the rate that can. Rates survive
// restarts. A few slow peers cannot fill a fast link, so in a small network the result can be too low.
//
// The handshakes of refused clients do not yield, so their recent rate is subtracted from the downlink, up to half of it.
//
// # Constrained members
//
// A member is constrained if its uplink is below 700 kbit/s and half of the typical one. While a hub or the publisher
// is connected, it samples there, and other members use it only as a last resort. When it loses packets, it repeats
// its requests and waits a second longer for replies.
package link
