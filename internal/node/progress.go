package node

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// recordProgress tracks the rounds that await their columns or their seal. Those above
// chainHeight are superseded or revoked, so they await nothing.
func (o *observations) recordProgress(notice core.Event, uptime time.Duration, chainHeight round.Number) {
	switch notice := notice.(type) {
	case core.ChainRewound:
		o.progress.RewindTo(notice.Header.Number)
		o.sealProgress.RewindTo(notice.Header.Number)
	case core.HeaderVerified:
		if notice.Header.Number <= chainHeight {
			o.progress.RecordHeader(notice.Header.Number, uptime, o.receivedColumnBytes)
		}
	case core.RoundSampled:
		if notice.Header.Number <= chainHeight {
			o.progress.RecordAcceptance(notice.Header.Number)
			o.sealProgress.RecordHeader(notice.Header.Number, uptime, 0)
		}
	case core.RoundAccepted:
		if notice.Header.Number <= chainHeight {
			o.progress.RecordAcceptance(notice.Header.Number)
			o.sealProgress.RecordAcceptance(notice.Header.Number)
		}
	}
}
