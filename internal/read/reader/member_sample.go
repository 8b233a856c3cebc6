package reader

import (
	"context"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// A client of a large network begins with a membership.Sample instead of the directory. The sample serves
// whatever asks random members, and finds what proves itself: data, headers, certificates and checkpoints.
// It is never evidence that something is absent, so a search that fails in it is repeated in the directory.

// maxSampleAttempts nodes may each supply a sample that lacks records, before the client downloads the directory.
const maxSampleAttempts = 2

// waitForMembers returns once getCachedMembers is not nil. Like GetDirectory, it refreshes an old download in the background.
func (r *Reader) waitForMembers(ctx context.Context) error {
	if r.getCachedMembers() != nil {
		r.startDirectoryDownload(directoryLifetime, true)
		return nil
	}
	return r.waitForDownload(ctx, r.startDirectoryDownload(0, true))
}

func (r *Reader) drawSampleSeed() *membership.SampleSeed {
	seed, random := new(membership.SampleSeed), r.scheduler.newRandom()
	for index := range seed {
		seed[index] = byte(random.Uint32())
	}
	return seed
}

// getCachedMembers returns the directory, or else that of the sample, or nil.
func (r *Reader) getCachedMembers() *membership.Directory {
	// The directory replaces the sample, so this order cannot miss both.
	if sample := r.getSample(); sample != nil {
		return sample.Directory
	}
	return r.getCachedDirectory()
}

// getSample returns nil unless a sample stands in for the directory.
func (r *Reader) getSample() *membership.Sample {
	r.directory.mutex.Lock()
	defer r.directory.mutex.Unlock()
	return r.directory.sample
}

// isOlderThanSample reports whether members are of an older registry than the cached sample.
func (r *Reader) isOlderThanSample(members remote.Members) bool {
	head, sample := members.Registry.GetHead(), r.getSample()
	if members.Sample != nil {
		head = members.Sample.Head
	}
	return sample != nil && sample.Head.Supersedes(head)
}

// replaceSample is getCachedDirectory, but downloads the directory if a sample stands in for it.
func (r *Reader) replaceSample(ctx context.Context) (*membership.Directory, error) {
	if r.getSample() == nil {
		return r.getCachedDirectory(), nil
	}
	return r.GetDirectory(ctx)
}

// drawRegisteredMembers draws count members of the whole registry, each from another page of
// sample, and returns the records of those that have one.
func (r *Reader) drawRegisteredMembers(sample *membership.Sample, count int) (records []*membership.Record) {
	random := r.scheduler.newRandom()
	for _, index := range random.Perm(len(sample.DrawnPages))[:min(count, len(sample.DrawnPages))] {
		page := sample.DrawnPages[index]
		if record := sample.Directory.GetRecord(page[random.IntN(len(page))].NodeID); record != nil {
			records = append(records, record)
		}
	}
	return records
}
