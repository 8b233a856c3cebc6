// Package readapi serves the read routes that members and gateways share. They
// depend on no node, only on interfaces that supply verified data.
package readapi

import (
	"context"
	"io"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Source supplies verified data. Its methods are those of reader.Reader.
type Source interface {
	FetchRange(ctx context.Context, reference round.Reference, offset, length int64, output io.Writer) error
}

// Handlers serves the read routes.
type Handlers struct {
	Source Source
}
