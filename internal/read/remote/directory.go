package remote

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// sampleBytes is about 190 records, or 12 custodians of each column. It fits the
// initial congestion window of a QUIC connection.
const sampleBytes = 30_000

// Members is what a node supplied: Sample, or else Registry and Directory.
type Members struct {
	Sample    *membership.Sample
	Registry  *membership.Registry
	Directory *membership.Directory
}

// MembersOptions configure DownloadMembers.
type MembersOptions struct {
	// SampleSeed, if not nil, asks for a sample. A node whose registry is not paged supplies everything instead.
	SampleSeed *membership.SampleSeed
	// Known may be nil. It has verified records, whose signatures are not checked again.
	Known *membership.Directory
}

// DownloadDirectory is DownloadMembers for the registry and the records of all its members.
func DownloadDirectory(ctx context.Context, connection Connection, file *network.File) (*membership.Registry, *membership.Directory, error) {
	members, err := DownloadMembers(ctx, connection, file, MembersOptions{})
	return members.Registry, members.Directory, err
}

// DownloadMembers applies the node's configuration updates if it needs them, and fails if the node knows no member yet.
func DownloadMembers(ctx context.Context, connection Connection, file *network.File, options MembersOptions) (Members, error) {
	members, err := downloadMembers(ctx, connection, file, options)
	if !errors.Is(err, round.ErrNewerConfiguration) {
		return members, err
	}
	updated, err := DownloadConfiguration(ctx, connection, file)
	if err != nil {
		return Members{}, err
	}
	return downloadMembers(ctx, connection, updated, options)
}

func downloadMembers(ctx context.Context, connection Connection, file *network.File, options MembersOptions) (Members, error) {
	members, err := requestRegistry(ctx, connection, file, options.SampleSeed)
	if err == nil && members.Sample == nil {
		members.Directory, err = downloadRecords(ctx, connection, file, members.Registry, cmp.Or(options.Known, membership.NewDirectory(nil)))
	}
	if err != nil {
		return Members{}, err
	}
	return members, nil
}

func downloadRecords(
	ctx context.Context, connection Connection, file *network.File, registry *membership.Registry, known *membership.Directory,
) (_ *membership.Directory, err error) {
	download := directoryDownload{registry: registry, records: map[identity.NodeID]*membership.Record{}}
	for buckets := listBuckets(); len(buckets) > 0; {
		countBefore := len(download.records)
		buckets, err = download.requestBuckets(ctx, connection, buckets)
		if err != nil {
			return nil, fmt.Errorf("download directory: %w", err)
		}
		if len(download.records) == countBefore {
			break
		}
	}
	if len(download.records) == 0 {
		return nil, errors.New("the node has no member records yet")
	}
	records := slices.Collect(maps.Values(download.records))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, record := range records {
		if !record.IsPublisher && bytes.Equal(record.Encode(), known.GetRecord(record.NodeID).Encode()) {
			continue
		}
		group.Go(func() error {
			err := record.Verify(file.Parameters)
			if membership.IsOfLaterRelease(err) {
				records[index], err = nil, nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	records = slices.DeleteFunc(records, func(record *membership.Record) bool { return record == nil })
	return membership.NewCurrentDirectory(records, file.Parameters).WithRegistry(registry), nil
}

type directoryDownload struct {
	registry *membership.Registry
	records  map[identity.NodeID]*membership.Record
}

// requestBuckets adds the records of one answer and returns the buckets that remain.
func (d *directoryDownload) requestBuckets(ctx context.Context, connection Connection, buckets []byte) ([]byte, error) {
	request := &wire.RecordsRequest{RequestId: RequestID, Buckets: buckets}
	for id, record := range d.records {
		if id[0] == buckets[0] && len(request.KnownFingerprints) < wire.MaxKnownFingerprints {
			request.KnownFingerprints = append(request.KnownFingerprints, record.GetFingerprint())
		}
	}
	return requestRecords(ctx, connection, request, func(record *membership.Record) error {
		if d.registry.HasMember(record.NodeID) && record.Supersedes(d.records[record.NodeID]) {
			d.records[record.NodeID] = record
		}
		return nil
	})
}

// DownloadNewerRecords returns the node's verified records in buckets that supersede a record of known.
func DownloadNewerRecords(
	ctx context.Context, connection Connection, file *network.File, known *membership.Directory, buckets []byte,
) (newer []*membership.Record, _ error) {
	// The fingerprints of this many buckets fit a request in the largest registry.
	const maxBucketCount = 16
	for len(buckets) > 0 {
		request := &wire.RecordsRequest{RequestId: RequestID, Buckets: buckets[:min(len(buckets), maxBucketCount)]}
		for _, record := range known.ListRecords() {
			if slices.Contains(request.Buckets, record.NodeID[0]) && len(request.KnownFingerprints) < wire.MaxKnownFingerprints {
				request.KnownFingerprints = append(request.KnownFingerprints, record.GetFingerprint())
			}
		}
		remaining, err := requestRecords(ctx, connection, request, func(record *membership.Record) error {
			if old := known.GetRecord(record.NodeID); old == nil || !record.Supersedes(old) {
				return nil
			}
			err := record.Verify(file.Parameters)
			if err == nil {
				newer = append(newer, record)
			}
			return err
		})
		if err == nil && len(remaining) >= len(request.Buckets) {
			err = fmt.Errorf("the node's answer completes none of %d buckets", len(request.Buckets))
		}
		if err != nil {
			return nil, fmt.Errorf("download records: %w", err)
		}
		buckets = buckets[len(request.Buckets)-len(remaining):]
	}
	return newer, nil
}

// SampleRecords returns a random part of the node's directory in one round trip.
// Neither signatures nor membership are checked, so the records are good only for
// finding data that the caller verifies, and never as evidence of its absence.
func SampleRecords(ctx context.Context, random *rand.Rand, connection Connection) (records []*membership.Record, err error) {
	request := &wire.RecordsRequest{RequestId: RequestID, Buckets: listBuckets(), MaxAnswerBytes: sampleBytes}
	random.Shuffle(wire.BucketCount, func(i, j int) { request.Buckets[i], request.Buckets[j] = request.Buckets[j], request.Buckets[i] })
	receivedBytes := 0
	_, err = requestRecords(ctx, connection, request, func(record *membership.Record) error {
		receivedBytes += len(record.Encode())
		if receivedBytes > sampleBytes {
			return fmt.Errorf("the records exceed the requested %d bytes", sampleBytes)
		}
		records = append(records, record)
		return nil
	})
	return records, err
}

func listBuckets() []byte {
	buckets := make([]byte, wire.BucketCount)
	for index := range buckets {
		buckets[index] = byte(index)
	}
	return buckets
}

// requestRecords calls visit for each record of one answer and returns the buckets that remain.
func requestRecords(ctx context.Context, connection Connection, request *wire.RecordsRequest, visit func(*membership.Record) error) ([]byte, error) {
	if err := connection.Send(ctx, request); err != nil {
		return nil, err
	}
	for {
		page, err := receiveMessage[*wire.RecordsPage](ctx, connection)
		if err != nil {
			return nil, err
		}
		for _, encoded := range page.Records {
			record, err := membership.DecodeRecord(encoded)
			if err == nil {
				err = visit(record)
			}
			if err != nil && !errors.Is(err, round.ErrUnverifiable) {
				return nil, err
			}
		}
		if page.IsLast {
			return page.RemainingBuckets, nil
		}
	}
}
