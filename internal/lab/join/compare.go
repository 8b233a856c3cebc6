package join

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// comparedRoundCount bounds the rounds of one listing.
	comparedRoundCount = 1024
	// A node may fetch the certificates of the last newRoundCount rounds before it has the whole directory.
	newRoundCount = 8
)

// readColumns reads the subject's columns of random rounds with rows, up to round last, without waiting for earlier reads.
func (r *run) readColumns(ctx context.Context, last round.Number) {
	reference := r.sources.publisher.Store
	key, err := identity.Load(r.subject.DataDirectory, r.sources.publisher.Network.NetworkID)
	if err != nil || r.ReadRate == 0 {
		r.recordRead(false, err)
		return
	}
	columns := custody.GetColumns(identity.GetNodeID(key), custody.MinGroupCount).List()
	for sleep.For(ctx, time.Duration(rand.ExpFloat64()/r.ReadRate*float64(time.Second))) {
		oldest, _ := reference.GetBounds()
		first, column := oldest+rand.Uint64N(last-oldest+1), columns[rand.IntN(len(columns))]
		rounds, _ := reference.ListRounds(first, min(last, first+comparedRoundCount/8)) // compareStore reports a failing disk.
		for _, stored := range rounds {
			if variant := stored.Variants[0]; variant.RowCount > 0 {
				r.tasks.Go(func() { r.recordRead(r.readColumn(ctx, round.ID{Number: stored.Number, Hash: variant.Hash}, column)) })
				break
			}
		}
	}
}

// readColumn returns an error only for wrong bytes.
func (r *run) readColumn(ctx context.Context, id round.ID, column int) (isServed bool, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/v1/rounds/%d/columns/%d", r.subject.APIURL, id.Number, column), nil)
	if err != nil {
		return false, err
	}
	request.Header.Set("Accept", "application/octet-stream")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false, nil //nolint:nilerr // The subject is down.
	}
	defer response.Body.Close()
	served, readErr := io.ReadAll(response.Body)
	expected, err := r.sources.publisher.Store.ReadColumn(id, column)
	if response.StatusCode != http.StatusOK || cmp.Or(readErr, err) != nil {
		return false, nil //nolint:nilerr // The subject is backfilling or was killed, or the round has expired.
	}
	if !bytes.Equal(served, expected.Chunk().Data) {
		return false, fmt.Errorf("the subject served other bytes than the publisher's for column %d of round %d", column, id.Number)
	}
	return true, nil
}

func (r *run) recordRead(isServed bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.readError = cmp.Or(r.readError, err); isServed {
		r.result.ServedReadCount++
	} else if r.ReadRate > 0 {
		r.result.RefusedReadCount++
	}
}

// compareStore checks that the stopped subject has exactly what it must keep of each retained round up to last.
func (r *run) compareStore(ctx context.Context, status node.Status, last round.Number) (err error) {
	s, dataDirectory := r.sources, r.subject.DataDirectory
	var directory *membership.Directory
	var decided *checkpoint.Checkpoint
	if err := s.publisher.Inspect(ctx, func(machine *protocol.Machine) { directory, decided = machine.Directory, machine.Proof.GetCheckpoint() }); err != nil {
		return err
	}
	disk, err := store.Open(vfs.OS, filepath.Join(dataDirectory, node.StoreDirectoryName), store.Options{NetworkID: status.NetworkID})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	oldest, _ := disk.GetBounds()
	for first := oldest; first <= last; first += comparedRoundCount {
		rounds, err := s.publisher.Store.ListRounds(first, min(last, first+comparedRoundCount-1))
		if err != nil {
			return err
		}
		for _, stored := range rounds {
			id := round.ID{Number: stored.Number, Hash: stored.Variants[0].Hash}
			isHolder := certificate.IsHolder(directory, status.NodeID, id.Number)
			isFetched := !r.KeepsStore && id.Number+newRoundCount < last
			if _, variant, _ := store.FindVariant(disk, id); variant.IsCertified && !variant.IsAccepted && !isHolder && isFetched {
				return fmt.Errorf("the subject has fetched the certificate of round %d, of which it is no holder", id.Number)
			}
			needsCertificate := isHolder && (stored.Variants[0].IsCertified || isCommitted(decided, id.Number))
			if err := compareRound(s.publisher.Store, disk, id, status.AdvertisedColumns, needsCertificate); err != nil && !s.hasExpired(id.Number) {
				return fmt.Errorf("the subject's store differs from the publisher's: %w", err)
			}
		}
	}
	return nil
}

// isCommitted is false for a round that may have no certificate, such as the last one before the network stopped.
func isCommitted(decided *checkpoint.Checkpoint, number round.Number) bool {
	return decided != nil && number <= decided.Round.Number && !decided.IsAborted(number)
}

func (s *sources) hasExpired(number round.Number) bool {
	oldest, _ := s.publisher.Store.GetBounds()
	return number < oldest
}

func compareRound(reference, compared store.Store, id round.ID, columns []int, needsCertificate bool) error {
	compareItem := func(name string, read func(store.Store) ([]byte, error)) error {
		expected, expectedErr := read(reference)
		if expectedErr != nil {
			return fmt.Errorf("the publisher's store: %w", expectedErr)
		}
		actual, err := read(compared)
		if err == nil && !bytes.Equal(expected, actual) {
			err = fmt.Errorf("the %s of round %d has other bytes", name, id.Number)
		}
		return err
	}
	_, err := compared.ReadHeader(id) // The ID is the header's hash.
	err = cmp.Or(err, compareItem("seal", func(source store.Store) ([]byte, error) { return source.ReadSeal(id) }))
	if needsCertificate {
		err = cmp.Or(err, compareItem("certificate", func(source store.Store) ([]byte, error) { return source.ReadCertificate(id) }))
	}
	for _, column := range columns {
		err = cmp.Or(err, compareItem(fmt.Sprint("column ", column), func(source store.Store) ([]byte, error) {
			chunk, err := source.ReadColumn(id, column)
			return chunk.Chunk().Data, err
		}))
	}
	return err
}
