package discovery

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// responder answers requests of members and clients through the upload
// scheduler. A peer may have one request outstanding; further ones are ignored.
type responder struct {
	replica   *replica
	scheduler *upload.Scheduler
	isServing map[identity.NodeID]bool
}

func (r *responder) answerRequest(peer identity.NodeID, request wire.Message) {
	if r.isServing[peer] {
		return
	}
	var answer []wire.Control
	switch request := request.(type) {
	case *wire.RegistryRequest:
		base, _ := membership.DecodeRegistryHead(request.BaseHead) // A malformed base is no base.
		update, isDifference := r.replica.getRegistryUpdate(base)
		answer = wire.NewRegistryPages(request.RequestId, update, isDifference)
	case *wire.BucketsRequest:
		_, digests := r.replica.getDigests()
		answer = []wire.Control{&wire.BucketsReply{RequestId: request.RequestId, Digests: slices.Clone(digests[:])}}
	case *wire.RecordsRequest:
		answer = r.buildRecordsPages(request)
	}
	r.isServing[peer] = true
	for index, message := range answer {
		item := &upload.Item{Peer: peer, Class: upload.ClassBulk, Message: message}
		if index == len(answer)-1 {
			item.OnSent = func() { delete(r.isServing, peer) }
		}
		r.scheduler.Enqueue(item)
	}
}

func (r *responder) buildRecordsPages(request *wire.RecordsRequest) []wire.Control {
	known := slices.Sorted(slices.Values(request.KnownFingerprints))
	page := &wire.RecordsPage{RequestId: request.RequestId}
	pages := []wire.Control{page}
	var isVisited [wire.BucketCount]bool
	pageBytes, answerBytes := 0, 0
	maxAnswerBytes := int(min(cmp.Or(request.MaxAnswerBytes, wire.MaxRecordsAnswerBytes), wire.MaxRecordsAnswerBytes))
	for index, bucket := range request.Buckets {
		if isVisited[bucket] {
			continue
		}
		isVisited[bucket] = true
		for _, record := range r.replica.buckets[bucket] {
			if _, isKnown := slices.BinarySearch(known, record.GetFingerprint()); isKnown {
				continue
			}
			encoded := record.Encode()
			if answerBytes += len(encoded); answerBytes > maxAnswerBytes {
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
