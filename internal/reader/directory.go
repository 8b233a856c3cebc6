package reader

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/membership/remote"
)

const (
	// directoryLifetime is the age at which the directory is downloaded again.
	directoryLifetime = 10 * time.Minute
	// failingDirectoryLifetime replaces it while reads find no custodian.
	failingDirectoryLifetime = 3 * time.Second
	// extraBootstrapDials selects a live and near source: a first read spends
	// four round trips with it.
	extraBootstrapDials = 2
)

// directoryCache is the union of the downloaded directories.
type directoryCache struct {
	mutex     sync.Mutex
	registry  *membership.Registry
	directory *membership.Directory
	// source is the node that supplied the latest download.
	source identity.NodeID
	// latest is the newest download, running or finished, or nil.
	latest *directoryDownload
}

// directoryDownload's other fields are valid once finished is closed.
type directoryDownload struct {
	finished   chan struct{}
	finishedAt time.Time
	err        error
}

// GetDirectory returns the member records. Only the first call waits for a
// download; later ones refresh an old directory in the background.
func (r *Reader) GetDirectory(ctx context.Context) (*membership.Directory, error) {
	if directory := r.getCachedDirectory(); directory != nil {
		r.startDirectoryDownload(directoryLifetime)
		return directory, nil
	}
	return r.RefreshDirectory(ctx)
}

// RefreshDirectory downloads the directory, or joins a running download, and
// returns the newest known record of each member.
func (r *Reader) RefreshDirectory(ctx context.Context) (*membership.Directory, error) {
	if download := r.startDirectoryDownload(0); download != nil {
		select {
		case <-download.finished:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		if download.err != nil {
			return nil, download.err
		}
	}
	return r.getCachedDirectory(), nil
}

// getCachedDirectory returns nil before the first download.
func (r *Reader) getCachedDirectory() *membership.Directory {
	if r.options.GetDirectory != nil {
		return r.options.GetDirectory()
	}
	r.directory.mutex.Lock()
	defer r.directory.mutex.Unlock()
	return r.directory.directory
}

// startDirectoryDownload starts a download unless one is running or finished
// within maxAge. It returns the latest one, or nil if the directory is supplied.
func (r *Reader) startDirectoryDownload(maxAge time.Duration) *directoryDownload {
	if r.options.GetDirectory != nil {
		return nil
	}
	cache := &r.directory
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if latest := cache.latest; latest != nil && (latest.finishedAt.IsZero() || time.Since(latest.finishedAt) < maxAge) {
		return latest
	}
	download := &directoryDownload{finished: make(chan struct{})}
	cache.latest = download
	go func() {
		defer close(download.finished)
		snapshot, err := r.downloadDirectory()
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if download.finishedAt, download.err = time.Now(), err; err == nil {
			cache.mergeSnapshot(snapshot)
		}
	}()
	return download
}

type directorySnapshot struct {
	source    identity.NodeID
	registry  *membership.Registry
	directory *membership.Directory
}

func (r *Reader) downloadDirectory() (directorySnapshot, error) {
	file := r.options.Network
	sources := r.listKnownNodes()
	if len(sources) == 0 {
		return directorySnapshot{}, fmt.Errorf("%w: the network file lists no bootstrap node", ErrUnavailable)
	}
	ctx, cancel := r.withTimeout(r.pool.context, fmt.Sprintf("none of the %d bootstrap nodes supplied the directory", len(file.Bootstrap)))
	defer cancel()
	// The previous source may have withheld records, so others are asked first.
	r.directory.mutex.Lock()
	previous := r.directory.source
	r.directory.mutex.Unlock()
	candidates := slices.DeleteFunc(slices.Clone(sources), func(record *membership.Record) bool { return record.NodeID == previous })
	return runHedged(ctx, r.pool, hedgedRequest[directorySnapshot]{
		listPeers: func() []*membership.Record { return candidates }, extraDialCount: extraBootstrapDials,
		onFailure: func(_ int, isExhausted bool) bool {
			if isExhausted {
				candidates = sources
			}
			return false
		},
		request: request[directorySnapshot]{requestID: directoryRequestID, run: func(ctx context.Context, e *exchange) (directorySnapshot, error) {
			registry, directory, err := remote.DownloadDirectory(ctx, e, file)
			return directorySnapshot{e.peer.id, registry, directory}, err
		}},
	})
}

// listKnownNodes returns the known members and the bootstrap nodes.
func (r *Reader) listKnownNodes() []*membership.Record {
	var sources []*membership.Record
	if directory := r.getCachedDirectory(); directory != nil {
		sources = slices.Clone(directory.ListRecords())
	}
	for _, node := range r.options.Network.Bootstrap {
		sources = append(sources, &membership.Record{PublicKey: node.PublicKey, NodeID: node.GetNodeID(), Addresses: node.Addresses})
	}
	return sources
}

// mergeSnapshot never replaces a record or the registry by an older one.
func (c *directoryCache) mergeSnapshot(snapshot directorySnapshot) {
	if snapshot.registry.GetHead().Supersedes(c.registry.GetHead()) {
		c.registry = snapshot.registry
	}
	var records []*membership.Record
	known := c.directory
	if known == nil {
		known = membership.NewDirectory(nil)
	}
	for _, record := range snapshot.directory.ListRecords() {
		if record.Supersedes(known.GetRecord(record.NodeID)) {
			records = append(records, record)
		}
	}
	for _, record := range known.ListRecords() {
		if other := snapshot.directory.GetRecord(record.NodeID); other == nil || !other.Supersedes(record) {
			records = append(records, record)
		}
	}
	records = slices.DeleteFunc(records, func(record *membership.Record) bool { return !c.registry.HasMember(record.NodeID) })
	c.source, c.directory = snapshot.source, membership.NewDirectory(records)
}
