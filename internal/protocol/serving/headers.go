package serving

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// maxReplyBytes leaves room in a frame for the other fields of a reply.
const maxReplyBytes = wire.MaxFrameBytes - 4096

// metadataReply is an enqueued HeadersReply, InventoryReply or AttachmentsReply, and the request that it answers.
type metadataReply struct {
	item    *upload.Item
	request wire.Control
}

// rewindMetadataRequests cancels the unsent metadata replies and queues their requests again.
func (r *reader) rewindMetadataRequests() {
	var requests []wire.Control
	for _, reply := range r.metadataReplies {
		reply.item.Cancel()
		requests = append(requests, reply.request)
	}
	r.metadataRequests, r.metadataReplies = slices.Concat(requests, r.metadataRequests), nil
}

// headersJob fills reply with the headers of [first, last].
type headersJob struct {
	first, last round.Number
	// newest is the newest verified header, which may not be stored yet.
	newest  *round.Header
	reply   *wire.HeadersReply
	repairs []RepairNeeded
}

func (*headersJob) GetQueue() core.Queue { return core.QueueRead }

func (j *headersJob) Run(resources core.Resources) {
	j.reply.OldestRound, _ = resources.Store.GetBounds()
	rounds, err := resources.Store.ListRounds(j.first, j.last)
	if err != nil {
		j.repairs = append(j.repairs, RepairNeeded{Number: j.first, Err: err})
	}
	var headers []*round.Header
	lacksNewest := j.newest != nil && j.first <= j.newest.Number && j.newest.Number <= j.last
	for _, stored := range rounds {
		for _, variant := range stored.Variants {
			header, err := resources.Store.ReadHeader(round.ID{Number: stored.Number, Hash: variant.Hash})
			if err != nil {
				j.repairs = append(j.repairs, RepairNeeded{Number: stored.Number, Err: err})
				continue
			}
			headers = append(headers, header)
			lacksNewest = lacksNewest && header.ID != j.newest.ID
		}
	}
	if lacksNewest {
		headers = append(headers, j.newest)
	}
	replyBytes := 0
	for _, header := range headers {
		replyBytes += len(header.Encode())
		if replyBytes > maxReplyBytes || len(j.reply.Headers) == store.MaxVariants*wire.MaxRoundsPerRequest {
			break
		}
		j.reply.Headers = append(j.reply.Headers, header.Encode())
	}
}

func (s *Server) prepareMetadataRead(reader *reader) (job core.Job, sendReply func() time.Duration) {
	switch request := reader.metadataRequests[0].(type) {
	case *wire.HeadersRequest:
		job, sendReply = s.prepareHeadersRead(reader, request)
	case *wire.InventoryRequest:
		job, sendReply = s.prepareInventoryRead(reader, request)
	case *wire.AttachmentsRequest:
		job, sendReply = s.prepareAttachmentsRead(reader, request)
	}
	reader.metadataRequests = reader.metadataRequests[1:]
	return job, sendReply
}

func (s *Server) prepareHeadersRead(reader *reader, request *wire.HeadersRequest) (core.Job, func() time.Duration) {
	job := &headersJob{
		first: request.FirstRound, last: request.FirstRound + uint64(max(request.RoundCount, 1)) - 1, newest: s.context.NewestHeader,
		reply: &wire.HeadersReply{RequestId: request.RequestId, NewestRound: s.context.GetChainHeight(), IsCatchingUp: !s.syncer.IsCaughtUp(), IsVoteIntact: s.context.IsVoteIntact},
	}
	if request.FirstRound == 0 {
		job.first, job.last = job.reply.NewestRound, job.reply.NewestRound
	}
	// The publisher stores a round before its release.
	job.last = min(job.last, s.context.NewestRound)
	return job, func() time.Duration {
		for _, repair := range job.repairs {
			s.context.Notify(repair)
		}
		s.enqueueMetadataReply(reader, request, job.reply)
		return resultDelay
	}
}

func (s *Server) enqueueMetadataReply(reader *reader, request, reply wire.Control) {
	item := &upload.Item{Class: reader.group.class, Message: reply}
	reader.metadataReplies = append(reader.metadataReplies, metadataReply{item, request})
	s.enqueueItem(reader, item, resultBytes+wire.GetFrameBytes(reply), func() {
		reader.metadataReplies = slices.Delete(reader.metadataReplies, 0, 1)
	})
}
