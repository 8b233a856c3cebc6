package publisher

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// deliveryLifetime is far above the delay with which the machine records a delivery.
const deliveryLifetime = time.Minute

// delivery is an acknowledgement that Submit has returned.
type delivery struct {
	record      publishing.Acknowledgement
	deliveredAt time.Time
}

func (p *Publisher) addDelivery(record publishing.Acknowledgement) {
	if record.IsDelivered {
		return
	}
	record.IsDelivered, record.DeliveredRound = true, p.committedRound.Load()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deliveries = append(p.deliveries, delivery{record, time.Now()})
	if index := slices.IndexFunc(p.deliveries, func(recent delivery) bool { return time.Since(recent.deliveredAt) < deliveryLifetime }); index > 0 {
		p.deliveries = p.deliveries[index:]
	}
}

// RecordDeliveries stores the last deliveries, which a stopped machine may not have recorded. After the next
// start, their bytes are then a new submission. The replies must have been sent, and Run must have returned.
func (p *Publisher) RecordDeliveries() error {
	var records []publishing.Acknowledgement
	p.mutex.Lock()
	for _, recent := range p.deliveries {
		if time.Since(recent.deliveredAt) < deliveryLifetime {
			records = append(records, recent.record)
		}
	}
	p.deliveries = nil
	p.mutex.Unlock()
	return p.Record(records)
}
