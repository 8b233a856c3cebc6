package reader

import (
	"context"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// FetchAll is Fetch for each of references, in order. write receives the bytes of references[index]
// in one or more calls, and must neither modify nor keep them.
func (r *Reader) FetchAll(ctx context.Context, references []round.Reference, write func(index int, data []byte) error) error {
	for index, reference := range references {
		if err := r.Fetch(ctx, reference, writerFunc(func(data []byte) error { return write(index, data) })); err != nil {
			return err
		}
	}
	return nil
}

type writerFunc func([]byte) error

func (f writerFunc) Write(data []byte) (int, error) { return len(data), f(data) }
