package core

import (
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// Notices are events that components raise with Context.Notify. The driver
// receives each one as a Notice action.

// CustodyChanged reports that Context.Custody changed and is durable.
type CustodyChanged struct{}

// CustodyRecovered reports that Context.CustodyState no longer defers acceptance.
type CustodyRecovered struct{ EventMarker }

// HeaderVerified reports a header with a valid signature, from any source.
// Raise it with Context.ObserveHeader. It may repeat.
type HeaderVerified struct{ Header *round.Header }

// RoundActivated reports that the confirmation component has started to fetch a
// new round, and has opened it in package rounds. Until it stops,
// Context.ActiveRounds has the ID.
type RoundActivated struct{ Header *round.Header }

// BatchCommitted reports a successful store commit. Raise it with Context.Commit.
type BatchCommitted struct{ Batch store.Batch }

// CommitFailed reports a failed store commit. Raise it with Context.Commit.
type CommitFailed struct{ Err error }

// RoundAccepted reports a verdict that is durable. Raise it with Context.Commit.
type RoundAccepted struct {
	Header  *round.Header
	Verdict store.Verdict
}

// RoundUnavailable reports that a round's deadline passed without acceptance.
type RoundUnavailable struct{ Header *round.Header }

// EquivocationDetected reports two signed headers with one round number. From then on,
// headers.Syncer.IsEquivocated holds for it. It is raised once per variant
// after the first. No verdict is begun afterwards, but one may be being written,
// so a driver reports headers.EquivocationRecorded instead.
type EquivocationDetected struct{ First, Second *round.Header }

// ChunksObtained offers verified chunks of one stripe, such as rebuilt ones, to
// the other components.
type ChunksObtained struct {
	Header *round.Header
	Chunks []commitment.VerifiedChunk
}
