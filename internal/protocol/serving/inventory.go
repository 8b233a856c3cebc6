package serving

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// inventoryPageRounds are listed at a time, so that an unreadable segment hides few others.
	inventoryPageRounds = 64
	// inventoryRoundDelay is resultDelay for each round of an inventory.
	inventoryRoundDelay = 10 * time.Microsecond
)

// inventoryJob fills reply from the store's indexes. It reads no column.
type inventoryJob struct {
	request *wire.InventoryRequest
	// advertised is reported for rounds without rows at the start. Later ones extend the current run.
	advertised round.ColumnSet
	reply      *wire.InventoryReply
}

func (*inventoryJob) GetQueue() core.Queue { return core.QueueRead }

func (j *inventoryJob) Run(resources core.Resources) {
	columns, end := j.advertised, j.request.FirstRound+uint64(j.request.RoundCount)
	var listed []store.Round
	for number := j.request.FirstRound; number < end; number++ {
		if (number-j.request.FirstRound)%inventoryPageRounds == 0 {
			// Backfill reports and repairs an unreadable segment.
			listed, _ = resources.Store.ListRounds(number, min(number+inventoryPageRounds, end)-1)
		}
		var variants []store.Variant
		if len(listed) > 0 && listed[0].Number == number {
			variants, listed = listed[0].Variants, listed[1:]
		}
		columns = getInventoryColumns(variants, columns)
		j.reply.AddRound(columns)
		j.addSuperseded(number, variants)
	}
}

func (j *inventoryJob) addSuperseded(number round.Number, variants []store.Variant) {
	for _, variant := range variants {
		ids := &j.reply.UnsealedSuperseded
		if variant.IsSealed || variant.IsAccepted {
			ids = &j.reply.SealedSuperseded
		}
		if variant.IsSuperseded && variant.RowCount > 0 && len(*ids) < wire.MaxInventoryRounds*round.IDBytes {
			*ids = round.AppendID(*ids, round.ID{Number: number, Hash: variant.Hash})
		}
	}
}

func getInventoryColumns(variants []store.Variant, previous round.ColumnSet) (columns round.ColumnSet) {
	for _, variant := range variants {
		switch {
		case variant.IsSuperseded:
		case variant.RowCount == 0:
			columns = columns.Union(previous)
		default:
			columns = columns.Union(variant.Columns)
		}
	}
	return columns
}

func (s *Server) prepareInventoryRead(reader *reader, request *wire.InventoryRequest) (core.Job, func() time.Duration) {
	reply := &wire.InventoryReply{RequestId: request.RequestId}
	return &inventoryJob{request: request, advertised: s.getAdvertisedColumns(), reply: reply}, func() time.Duration {
		s.enqueueMetadataReply(reader, request, reply)
		return resultDelay + time.Duration(request.RoundCount)*inventoryRoundDelay
	}
}
