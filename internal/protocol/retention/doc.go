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
// up. A restart, a suspension or an old disk can only lose time.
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
package retention
