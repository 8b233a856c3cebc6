package reader

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// widenSources follows a failure to find data. It replaces hints by a sample, and that by the directory, or else refreshes the directory.
func (r *Reader) widenSources() {
	r.startDirectoryDownload(failingDirectoryLifetime, r.getSample() == nil)
}

// prepareSources returns a channel that is closed once the engine knows custodians. A new
// client gives it hints: a few unverified records, instead of the directory, which
// is 1.2 MB at 6,000 members. The first unsourced column replaces them, by widenSources.
func (r *Reader) prepareSources() <-chan struct{} {
	hasDirectory, cache := r.getCachedMembers() != nil, &r.directory
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.hinted != nil {
		return cache.hinted
	}
	cache.hinted = make(chan struct{})
	r.scheduler.startTask(func() {
		defer close(cache.hinted)
		if !hasDirectory {
			_ = r.downloadFromAny(r.lifetime, nil, &cache.firstProgress, r.downloadHints) // Without hints, no column has a source.
		}
	})
	return cache.hinted
}

func (r *Reader) downloadHints(ctx context.Context, source *connection) error {
	sample, err := remote.SampleRecords(ctx, r.scheduler.newRandom(), source)
	records := map[identity.NodeID]*membership.Record{}
	for _, record := range sample {
		records[record.NodeID] = record
	}
	for _, node := range r.listKnownNodes() {
		record := *cmp.Or(records[node.NodeID], node)
		record.Addresses, records[node.NodeID] = node.Addresses, &record
	}
	hints := membership.NewDirectory(slices.Collect(maps.Values(records)))
	r.directory.mutex.Lock()
	r.directory.hints = hints
	r.directory.mutex.Unlock()
	r.updateSources()
	return err
}

// getSources returns getCachedMembers, or else the hints, which may be nil.
func (r *Reader) getSources() *membership.Directory {
	directory := r.getCachedMembers()
	r.directory.mutex.Lock()
	defer r.directory.mutex.Unlock()
	return cmp.Or(directory, r.directory.hints)
}

// updateSources passes getSources to a client's engine.
func (r *Reader) updateSources() {
	r.callEngine(func(engine *fetch.Engine) {
		if directory := r.getSources(); directory != nil {
			engine.GetContext().Notify(core.DirectoryChanged{Directory: directory})
		}
	})
}

// listKnownNodes returns the known or hinted members and the bootstrap nodes. A bootstrap node
// has the addresses of both its record and the network file.
func (r *Reader) listKnownNodes() []*membership.Record {
	directory, file, known := r.getSources(), r.GetNetwork(), r.knownNodes.Load()
	if known == nil || known.directory != directory || known.file != file {
		known = &nodeList{directory, file, addBootstrapNodes(directory, file)}
		r.knownNodes.Store(known)
	}
	return slices.Clone(known.nodes)
}

// nodeList saves each request of a list the search of a large directory for the bootstrap nodes.
type nodeList struct {
	directory *membership.Directory
	file      *network.File
	nodes     []*membership.Record
}

func addBootstrapNodes(directory *membership.Directory, file *network.File) (nodes []*membership.Record) {
	if directory != nil {
		nodes = slices.Clone(directory.ListRecords())
	}
	for _, node := range file.Bootstrap {
		// A node ID determines the columns that every member keeps.
		record := membership.NewRecord(node.PublicKey, node.Addresses, 0, custody.NewHistory(custody.MinGroupCount))
		if index := slices.IndexFunc(nodes, func(known *membership.Record) bool { return known.NodeID == record.NodeID }); index >= 0 {
			record.Addresses, nodes[index] = slices.Compact(slices.Concat(nodes[index].Addresses, node.Addresses)), record
		} else {
			nodes = append(nodes, record)
		}
	}
	return nodes
}
