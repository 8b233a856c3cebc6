// Package retention decides when rounds expire, prunes them, and scrubs the retained ones.
//
// A round has expired if it is below the floor of a committed checkpoint, and for no other
// reason. The voters raise the floor by elapsed monotonic time, so neither a wall clock nor
// a round number, release time or local setting can make a round expire early.
//
// # Ages
//
// Every node keeps lower bounds on the ages of decided rounds (ageTable). A round starts at
// age 0 when the node has a proof that decides it, and ages with the node's uptime. The marks of a
// committed checkpoint raise the bounds, which is how a new, wiped or restarted node catches
// up. A restart, a suspension or an old disk can only lose time, and uptime leaves out core.Clock.Slew.
//
// A node that has sampled a counted round lets neither it nor a later one begin to age until it has accepted it, or
// for up to a window (hold). A publisher that withholds a seal or the receipts thus does not shorten the time after the acceptance.
//
// Marks are too coarse to make up for daily downtime. So a voter that has restarted, was suspended
// or finds itself behind asks the other voters for their whole tables, and adopts the bounds that a
// quorum reports (poller). Time thus counts whenever a quorum is up, whichever voters that has.
//
// # Agreement
//
// The publisher has no part in the measurement. Its Source asks the voters for their marks
// stepsPerWindow times per window, and proposes those that a quorum can vouch for. A voter
// votes only for marks and a floor that its own bounds imply (Maintainer.AllowsVote). Each
// mark is thus a true statement by itself, and withholding some gains a publisher nothing.
//
// The floor follows the last mark one checkpoint later. So a proof exists that justifies the
// floor of every proposal, whereas a new term may drop the marks that were never committed.
// No voter has to wait for time to pass before it can vote in a new term.
//
// While no round commits, as when the disks are full, checkpoints without a round carry the changes.
//
// # Gaps
//
// Ages belong to numbers, but a round that a checkpoint has given up can be stored later, and then
// accepted. So its gap stays open for some further rounds, and expires only when those are a window
// old. Once a voter has their proof, it signs for no new round in the gap (Admission). A quorum that
// signed for the round shares a voter with each quorum that raises the floor, and that voter's
// ages began after it signed.
//
// # Pruning
//
// Nodes compare floors in wire.ChainHead, and fetch the proof of a higher one. Against a hostile
// quorum, a node keeps the rounds that it has itself seen released within the window (guard).
//
// # Special cases
//
//   - A gap closes 1/64 of a window's rounds after its end: 2,025 by default, and at least 64 or the whole of a
//     shorter window. The stores grow by that many rounds until the floor passes it.
//   - A round that is first stored in a closed gap, or under a counted number, would expire early, so it gets no
//     receipts and stays pending. Voters still sign for a round that they have accepted, so a member that was down
//     accepts it too.
//   - If the publisher holds the floor back until the stores exceed the window by an eighth and 64 rounds, the voters
//     commit no further round until it raises the floor, and report wrong_floor. That needs evidence: the committed marks,
//     or the reports of a quorum. A voter's own ages are none, since it may have stayed up while most others were down.
//   - After a base or a launch that gives up rounds, the floor and the marks are those of the newest proof, cut at the
//     last kept round. Nodes store the reused round numbers again, and delete one round above them for each new one, if
//     it is revoked or the operator has given it up.
//   - A store of release 0.5.0 gets its first ages from the uptimes that it has recorded, and earlier ones start at age 0.
//     The first floor waits for the voters that were down before the upgrade to accept the rounds that most voters may have
//     pruned. They do so if the publisher, the other voters' reports and their own wall clock agree.
//
// # Scrub
//
// The scrub reads four times the store's size per window, which is one pass in a third of a window, because the window
// advances meanwhile. It almost stops while the node is starved of CPU time. Any damage is repaired at once, and
// causes a scan for other missing rounds, since one lost file can hold many.
package retention
