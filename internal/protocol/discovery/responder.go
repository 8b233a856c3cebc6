package discovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// A node is busy while its answers to members need its uplink for over
	// maxBacklog. If the request allows it, the node then declines a pull, or shortens its
	// answer to busyAnswerBytes plus busyBytesPerFingerprint for each in the request.
	maxBacklog              = 200 * time.Millisecond
	busyAnswerBytes         = 2 << 10
	busyBytesPerFingerprint = 16
	// A shortened answer for listed changes would cost a comparison, so each has room for its record.
	busyBytesPerRequested = 256
)

// responder answers requests of members and clients through the upload
// scheduler. A peer may have one request outstanding; further ones are ignored.
type responder struct {
	replica   *replica
	scheduler *upload.Scheduler
	isServing map[identity.NodeID]bool
	// backlogEndsAt is when the uplink will have carried the answers to members.
	// Those to clients do not count, so that clients cannot make members wait longer.
	backlogEndsAt time.Duration
}

func (r *responder) answerRequest(peer identity.NodeID, request wire.Message) {
	if r.isServing[peer] {
		return
	}
	context, isMember := r.replica.context, r.replica.registry.HasMember(peer)
	isBusy := isMember && r.backlogEndsAt-context.Now > maxBacklog
	var answer []wire.Control
	switch request := request.(type) {
	case *wire.RegistryRequest:
		answer = r.buildRegistryPages(request)
	case *wire.BucketsRequest:
		if isBusy && request.MayDecline {
			context.Send(peer, &wire.BucketsReply{RequestId: request.RequestId, IsDeclined: true})
			return
		}
		_, digests := r.replica.getDigests()
		answer = []wire.Control{&wire.BucketsReply{RequestId: request.RequestId, Digests: slices.Clone(digests[:])}}
	case *wire.RecordsRequest:
		answer = r.buildRecordsPages(request, getAnswerLimit(request, isBusy))
	}
	r.isServing[peer] = true
	for index, message := range answer {
		item := &upload.Item{Peer: peer, Class: upload.ClassBulk, Message: message}
		if index == len(answer)-1 {
			item.OnSent = func() { delete(r.isServing, peer) }
		}
		r.scheduler.Enqueue(item)
		if isMember {
			r.backlogEndsAt = max(r.backlogEndsAt, context.Now) + upload.GetTransferTime(wire.GetFrameBytes(message), context.Link.GetUplink())
		}
	}
}

func (r *responder) buildRegistryPages(request *wire.RegistryRequest) []wire.Control {
	registry, version := r.replica.registry, r.replica.context.Config.GetConfigurationVersion()
	if len(request.SampleSeed) > 0 && registry.IsPaged() {
		return wire.NewSamplePages(request.RequestId, version, registry.EncodeSample(membership.SampleSeed(request.SampleSeed), r.replica.context.Directory))
	}
	base, _ := membership.DecodeRegistryHead(request.BaseHead) // A malformed base is no base.
	update, isDifference := r.replica.getRegistryUpdate(base)
	return wire.NewRegistryPages(request.RequestId, version, update, isDifference)
}

// getAnswerLimit returns the most record bytes that may answer request.
func getAnswerLimit(request *wire.RecordsRequest, isBusy bool) int {
	limit := int(min(cmp.Or(request.MaxAnswerBytes, wire.MaxRecordsAnswerBytes), wire.MaxRecordsAnswerBytes))
	if isBusy && request.MayShorten {
		requestedBytes := busyBytesPerRequested * len(request.RequestedFingerprints)
		return min(limit, busyAnswerBytes+requestedBytes+busyBytesPerFingerprint*len(request.KnownFingerprints))
	}
	return limit
}

func (r *responder) buildRecordsPages(request *wire.RecordsRequest, maxAnswerBytes int) []wire.Control {
	known := slices.Sorted(slices.Values(request.KnownFingerprints))
	requested := slices.Sorted(slices.Values(request.RequestedFingerprints))
	page := &wire.RecordsPage{RequestId: request.RequestId}
	pages := []wire.Control{page}
	var isVisited [wire.BucketCount]bool
	pageBytes, answerBytes := 0, 0
	for index, bucket := range request.Buckets {
		if isVisited[bucket] {
			continue
		}
		isVisited[bucket] = true
		for _, record := range r.replica.buckets[bucket] {
			_, isKnown := slices.BinarySearch(known, record.GetFingerprint())
			_, isRequested := slices.BinarySearch(requested, record.GetFingerprint())
			if isKnown || len(requested) > 0 && !isRequested {
				continue
			}
			encoded := record.Encode()
			answerBytes += len(encoded)
			if answerBytes > maxAnswerBytes {
				page.IsLast, page.RemainingBuckets = true, request.Buckets[index:]
				return pages
			}
			if pageBytes >= wire.DirectoryPageBytes {
				page, pageBytes = &wire.RecordsPage{RequestId: request.RequestId}, 0
				pages = append(pages, page)
			}
			page.Records, pageBytes = append(page.Records, encoded), pageBytes+len(encoded)
		}
	}
	page.IsLast = true
	return pages
}
