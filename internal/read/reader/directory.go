package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

const (
	// directoryLifetime is the age at which the directory is downloaded again.
	directoryLifetime = 10 * time.Minute
	// failingDirectoryLifetime replaces it while reads find no custodian.
	failingDirectoryLifetime = 3 * time.Second
	// maxDirectorySources bounds the nodes that one download asks while each lacks most records.
	maxDirectorySources = 3
	// The replies of only maxRenewingSources renew a download's timeout, so that it ends if every source fails after a reply.
	maxRenewingSources = 2 * maxDirectorySources
)

// directoryCache is the union of the downloaded directories.
type directoryCache struct {
	mutex     sync.Mutex
	registry  *membership.Registry
	directory *membership.Directory
	// sample stands in for directory and registry while those are nil. It may be nil too.
	sample *membership.Sample
	// hasRequestedDirectory is set once a download has not accepted a sample.
	hasRequestedDirectory bool
	// sources supplied the latest downloads.
	sources []identity.NodeID
	// hints stand in for both until the first download. They are unverified, or nil.
	hints *membership.Directory
	// latest is the newest download, running or finished, or nil.
	latest *directoryDownload
	// hinted is closed once the download of hints has ended, and nil before it starts.
	hinted chan struct{}
	// firstProgress is that of the hints and of the first download of each kind. Later downloads renew no call's timeout, because failing calls repeat them.
	firstProgress progressClock
}

// directoryDownload's other fields are valid once finished is closed.
type directoryDownload struct {
	finished   chan struct{}
	finishedAt time.Time
	err        error
	isSample   bool
}

// GetDirectory returns the records of all members. Only the first call waits for a
// download; later ones refresh an old directory in the background.
func (r *Reader) GetDirectory(ctx context.Context) (*membership.Directory, error) {
	if directory := r.getCachedDirectory(); directory != nil {
		r.startDirectoryDownload(directoryLifetime, false)
		return directory, nil
	}
	return r.RefreshDirectory(ctx)
}

// RefreshDirectory downloads the directory, or joins a running download, and
// returns the newest known record of each member.
func (r *Reader) RefreshDirectory(ctx context.Context) (*membership.Directory, error) {
	for {
		download := r.startDirectoryDownload(0, false)
		if err := r.waitForDownload(ctx, download); err != nil {
			return nil, err
		}
		if download == nil || !download.isSample {
			return r.getCachedDirectory(), nil
		}
	}
}

// waitForDownload returns the error of download, which may be nil.
func (r *Reader) waitForDownload(ctx context.Context, download *directoryDownload) error {
	if download == nil {
		return nil
	}
	if _, err := receiveValue(ctx, r, download.finished); err != nil {
		return err
	}
	return download.err
}

// mergeDirectories is RefreshDirectory at two nodes, and at a third if records are still
// missing, because a node may withhold records or the newest registry.
func (r *Reader) mergeDirectories(ctx context.Context) (*membership.Directory, error) {
	directory, err := r.RefreshDirectory(ctx)
	if cached := r.getCachedDirectory(); cached != nil && errors.Is(err, ErrUnavailable) {
		return cached, nil // Only the sources of an earlier attempt may be reachable.
	}
	for count := 1; err == nil && count < maxDirectorySources; count++ {
		if count > 1 && len(directory.ListRecords()) >= len(r.getRegistry().ListMembers()) {
			break
		}
		if _, err := r.RefreshDirectory(ctx); err != nil {
			break // The other members are unreachable, as the audit will find.
		}
		directory = r.getCachedDirectory()
	}
	return directory, err
}

// getCachedDirectory returns nil before the first download.
func (r *Reader) getCachedDirectory() *membership.Directory {
	if r.host.GetDirectory != nil {
		return r.host.GetDirectory()
	}
	r.directory.mutex.Lock()
	defer r.directory.mutex.Unlock()
	return r.directory.directory
}

// startDirectoryDownload starts a download unless one is running or finished
// within maxAge. It returns the latest one, or nil if the directory is supplied. acceptsSample
// has no effect once the reader has the directory.
func (r *Reader) startDirectoryDownload(maxAge time.Duration, acceptsSample bool) *directoryDownload {
	if r.host.GetDirectory != nil {
		return nil
	}
	cache := &r.directory
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if latest := cache.latest; latest != nil && (latest.finishedAt.IsZero() || r.scheduler.getTime().Sub(latest.finishedAt) < maxAge) {
		return latest
	}
	download, previous := &directoryDownload{finished: make(chan struct{})}, slices.Clone(cache.sources)
	progress := &progressClock{}
	if cache.latest == nil || cache.sample != nil && !acceptsSample && !cache.hasRequestedDirectory {
		progress = &cache.firstProgress
	}
	known := cache.directory
	cache.latest, cache.hasRequestedDirectory = download, cache.hasRequestedDirectory || !acceptsSample
	r.scheduler.startTask(func() {
		defer close(download.finished)
		snapshots, err := r.downloadSnapshots(previous, known, acceptsSample && known == nil, progress)
		cache.mutex.Lock()
		download.finishedAt, download.err = r.scheduler.getTime(), err
		for _, snapshot := range snapshots {
			cache.mergeSnapshot(snapshot)
		}
		download.isSample = cache.sample != nil
		cache.mutex.Unlock()
		r.updateSources()
	})
	return download
}

type directorySnapshot struct {
	source identity.NodeID
	remote.Members
}

// downloadFromAny runs download at one known node after another, until it succeeds.
// The nodes avoided are left out of the first pass.
func (r *Reader) downloadFromAny(
	ctx context.Context, avoided []identity.NodeID, progress *progressClock, download func(context.Context, *connection) error,
) error {
	ctx, cancel := r.withRenewedTimeout(ctx, r.timeout, progress, fmt.Sprintf("none of the %d bootstrap nodes supplied the directory", len(r.GetNetwork().Bootstrap)))
	defer cancel()
	sourceCount := 0
	return r.tryPeers(ctx, func() []*membership.Record {
		nodes := slices.DeleteFunc(r.listKnownNodes(), func(node *membership.Record) bool { return slices.Contains(avoided, node.NodeID) })
		avoided = nil
		return nodes
	}, func(peers []*membership.Record) (identity.NodeID, error) {
		isRenewing := sourceCount < maxRenewingSources
		source := &connection{reader: r, peers: peers, onProgress: func() {
			if isRenewing {
				progress.recordProgress(r.scheduler.getTime())
			}
		}}
		err := download(ctx, source)
		if source.getSender() != (identity.NodeID{}) {
			sourceCount++
		}
		return source.getSender(), err
	})
}

// downloadSnapshots avoids the previous sources, which may have withheld records. A node with a new
// disk knows few, so others are asked too, for half of the timeout, until one has most members' records.
func (r *Reader) downloadSnapshots(
	previous []identity.NodeID, known *membership.Directory, acceptsSample bool, progress *progressClock,
) (snapshots []directorySnapshot, err error) {
	ctx, cancel := context.WithCancel(r.lifetime)
	defer cancel()
	var mutex sync.Mutex
	var sampleCount, outdatedCount atomic.Int64
	addSnapshot := func(ctx context.Context, source *connection) error {
		options := remote.MembersOptions{Known: known}
		if acceptsSample && sampleCount.Load() < maxSampleAttempts {
			options.SampleSeed = r.drawSampleSeed()
		}
		members, err := remote.DownloadMembers(ctx, source, r.GetNetwork(), options)
		if err != nil {
			return err
		}
		if members.Sample != nil && !members.Sample.IsRepresentative() {
			sampleCount.Add(1)
			return errInconclusive
		}
		if r.isOlderThanSample(members) && outdatedCount.Add(1) < maxDirectorySources { // If so many are, the newer registry was lost.
			return errInconclusive
		}
		mutex.Lock()
		defer mutex.Unlock()
		snapshots = append(snapshots, directorySnapshot{source.getSender(), members})
		sampleCount.Store(maxSampleAttempts) // A directory with few records would replace a later sample.
		if members.Sample != nil || 2*len(members.Directory.ListRecords()) > len(members.Registry.ListMembers()) || len(snapshots) >= maxDirectorySources {
			return nil
		}
		r.startRenewedTimer(r.timeout/2, progress, cancel)
		return errInconclusive
	}
	err = r.downloadFromAny(ctx, previous, progress, func(ctx context.Context, source *connection) error {
		if err := r.hedgeDownload(ctx, source, r.timeout, addSnapshot); !errors.Is(err, errNoReply) || len(snapshots) == 0 {
			return err
		}
		return nil
	})
	if len(snapshots) > 0 {
		return snapshots, nil
	}
	return nil, err
}

// mergeSnapshot never replaces a record of the directory, or the registry, by an older one.
func (c *directoryCache) mergeSnapshot(snapshot directorySnapshot) {
	c.sources = core.AppendBounded(c.sources, maxDirectorySources-1, snapshot.source)
	if snapshot.Sample != nil {
		if c.directory == nil {
			c.sample = snapshot.Sample
		}
		return
	}
	if snapshot.Registry.GetHead().Supersedes(c.registry.GetHead()) {
		c.registry = snapshot.Registry
	}
	known := cmp.Or(c.directory, membership.NewDirectory(nil))
	newer := slices.DeleteFunc(slices.Clone(snapshot.Directory.ListRecords()), func(record *membership.Record) bool {
		return !record.Supersedes(known.GetRecord(record.NodeID))
	})
	c.sample, c.directory = nil, known.WithRecords(newer).WithRegistry(c.registry)
}
