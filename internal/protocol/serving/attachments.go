package serving

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// attachmentsJob fills reply with stored seals or certificates. The store reports what it finds damaged.
type attachmentsJob struct {
	request *wire.AttachmentsRequest
	reply   *wire.AttachmentsReply
}

func (*attachmentsJob) GetQueue() core.Queue { return core.QueueRead }

func (j *attachmentsJob) Run(resources core.Resources) {
	readAttachment, replyBytes := resources.Store.ReadSeal, 0
	if j.request.AsksForCertificates {
		readAttachment = resources.Store.ReadCertificate
	}
	for _, number := range j.request.Rounds {
		rounds, _ := resources.Store.ListRounds(number, number) // An unreadable round is left out.
		for _, stored := range rounds {
			for _, variant := range stored.Variants {
				if variant.IsSuperseded {
					continue
				}
				attachment, err := readAttachment(round.ID{Number: number, Hash: variant.Hash})
				if replyBytes += len(attachment); replyBytes > maxReplyBytes || len(j.reply.Attachments) == wire.MaxRoundsPerRequest {
					return
				} else if err == nil {
					j.reply.Attachments = append(j.reply.Attachments, attachment)
				}
			}
		}
	}
}

func (s *Server) prepareAttachmentsRead(reader *reader, request *wire.AttachmentsRequest) (core.Job, func() time.Duration) {
	job := &attachmentsJob{request: request, reply: &wire.AttachmentsReply{RequestId: request.RequestId}}
	return job, func() time.Duration {
		s.enqueueMetadataReply(reader, request, job.reply)
		return time.Duration(1+max(0, len(request.Rounds)-len(job.reply.Attachments))) * resultDelay
	}
}
