package core

import "github.com/cobalt-relay/colonnade/internal/format/checkpoint"

// CheckpointCommitted tells the publisher that a checkpoint of its current term is
// committed, and that its proof is durable on enough members. Each one extends the
// one before, and the first extends TermStarted.Checkpoint.
//
// Its Round is unchanged if it only revises checkpoint.Sections.
// Every round up to Checkpoint.Round is now decided. One that counts has had its
// RoundCertified and its seal. Any other is given up, and its data needs a new round.
type CheckpointCommitted struct {
	EventMarker
	Checkpoint *checkpoint.Checkpoint
	// IsDurabilityReduced is set if the proof might not survive the loss of the
	// publisher and all full-custody nodes.
	IsDurabilityReduced bool
	// LacksOrdinaryCopies is the case of IsDurabilityReduced in which no ordinary member, or under half of the first receivers, stores the proof.
	LacksOrdinaryCopies bool
	// IsDiskSlow is set if the commit was late, and a standby with a much faster disk should take over.
	IsDiskSlow bool
}

// CheckpointLearned reports, on any node, a verified proof that is newer than all
// that the process had. The node serves it from now on. The stored proof raises it after a start.
type CheckpointLearned struct {
	EventMarker
	Proof *checkpoint.Proof
}
