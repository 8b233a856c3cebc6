package core

import (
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

// CommitFailed reports a failed store commit. Context.Commit raises it, and so does a component whose own write fails.
type CommitFailed struct{ Err error }

// RoundAccepted reports a verdict that is durable. Raise it with Context.Commit.
type RoundAccepted struct {
	Header  *round.Header
	Verdict store.Verdict
}

// RoundUnavailable reports that a round's deadline passed without acceptance.
type RoundUnavailable struct{ Header *round.Header }
