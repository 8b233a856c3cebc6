package listing

import (
	"context"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// Source supplies verified data. Its methods are those of reader.Reader.
type Source interface {
	ReadCheckpoint(context.Context) (*checkpoint.Checkpoint, error)
	PollCheckpoint(context.Context) (*checkpoint.Checkpoint, error)
	ConfirmAbsence(ctx context.Context, read func() error) error
	SearchHeaders(ctx context.Context, first round.Number, count int, isMatch func(*round.Header) bool) ([]*round.Header, error)
	ReadCertificate(context.Context, *round.Header) (*certificate.Certificate, error)
	ReadPayload(context.Context, *round.Header, round.Extent) ([]byte, error)
	PollColumns(ctx context.Context, numbers []round.Number) ([]round.ColumnSet, error)
	GetTime() time.Time
	StartTask(task func()) (wait func())
	FindFloor(context.Context, *checkpoint.Checkpoint) (round.Number, error)
}

// ReaderSource is the Source of a network.
type ReaderSource struct{ *reader.Reader }

// SearchHeaders implements Source. A list takes its failure for a loss, so it asks every member first.
func (s ReaderSource) SearchHeaders(ctx context.Context, first round.Number, count int, isMatch func(*round.Header) bool) ([]*round.Header, error) {
	headers, err := s.Reader.SearchHeaders(ctx, first, count, isMatch)
	if err != nil {
		return s.PollHeaders(ctx, first, count, isMatch, err)
	}
	return headers, nil
}

// ReadCertificate implements Source. Like SearchHeaders, it polls the nodes before it fails.
func (s ReaderSource) ReadCertificate(ctx context.Context, header *round.Header) (*certificate.Certificate, error) {
	found, err := s.Reader.ReadCertificate(ctx, header)
	if err != nil {
		return s.PollCertificate(ctx, header, err)
	}
	return found, nil
}
