package workload

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// ObservedEncoder is an encoder that reports each signed header before the
// publisher can store or release it.
type ObservedEncoder struct {
	publishing.Encoder
	// OnSigned runs in a job.
	OnSigned func(*round.Header, []commitment.EncodedRow)
}

// AssembleColumns implements publishing.Encoder.
func (e ObservedEncoder) AssembleColumns(resources core.Resources, header *round.Header, rows []commitment.EncodedRow) ([]commitment.VerifiedChunk, error) {
	e.OnSigned(header, rows)
	return e.Encoder.AssembleColumns(resources, header, rows)
}

// ReleaseTracker makes the records of one publisher's headers. It is not safe for concurrent use.
type ReleaseTracker struct {
	Plan *scenario.Plan
	Node int
	// last is the newest signed header, and unreleased has those without a record.
	last       history.Release
	unreleased []history.Release
}

// AddHeader takes a header that was signed at a time, with the layout of its payload.
func (t *ReleaseTracker) AddHeader(header *round.Header, layout Layout, at history.Time) {
	variant := 0
	if t.last.Round == header.Number && t.last.Term == header.Term {
		variant = t.last.Variant + 1
	}
	release := history.NewRelease(t.Plan.GetRound(header.Number), variant, header.Hash, at)
	release.Node, release.Term, release.ParentHash, release.IsInterrupted = t.Node, header.Term, header.ParentHash, true
	release.RowCount, release.DataBytes, release.Parts, release.Index = header.RowCount(), header.DataBytes, layout.Parts, layout.Index
	for _, fragment := range header.Fragments {
		release.Fragments = append(release.Fragments, history.Fragment{FirstRound: fragment.FirstRound, FirstOffset: fragment.FirstOffset, IsLast: fragment.RemainingBytes == 0})
	}
	t.last, t.unreleased = release, append(t.unreleased, release)
}

// TakeReleased returns the record of a header that was released at a time, or nil
// if TakeInterrupted has returned it.
func (t *ReleaseTracker) TakeReleased(hash round.Hash, at history.Time) *history.Release {
	index := slices.IndexFunc(t.unreleased, func(release history.Release) bool { return release.HeaderHash == hash })
	if index < 0 {
		return nil
	}
	release := t.unreleased[index]
	if release.RevealAt != 0 {
		release.RevealAt += at - release.At
	}
	release.At, release.IsInterrupted, t.unreleased = at, false, slices.Delete(t.unreleased, index, index+1)
	return &release
}

// TakeInterrupted returns the records of the headers that are not released. Call
// it when a term or a process ends.
func (t *ReleaseTracker) TakeInterrupted() (interrupted []history.Release) {
	interrupted, t.unreleased = t.unreleased, nil
	return interrupted
}
