package wire

import (
	"errors"

	"github.com/cobalt-relay/colonnade/internal/net/datagram"
)

func init() { register[Diverted](240) }

// Validate implements Message.
func (m *Diverted) Validate() error {
	return errors.Join(checkRange("lane", m.Lane, 0, uint32(datagram.LaneCount-1)),
		checkRange("message length", len(m.Message), 1, datagram.MaxMessageBytes))
}

// GetLane returns the lane of the datagram path that carries message, or false if the
// stream carries it. It defines the ordering that core.PeerConnected describes.
func GetLane(message Message) (lane datagram.Lane, isDatagram bool) {
	switch message := message.(type) {
	case *HeaderPush, *HeaderQuery, *ChainHead, *Subscribe, *SubscribeReply, *ChunkControl, *Ping, *Pong, *ProbeRequest, *ProbeReport, *Receipt:
		return datagram.LaneControl, true
	case *Attestations, *AttestationRequest, *Seals, *SealRequest, *StorageReceipt, *StorageReceiptRequest, *ReceiptSetRequest, *ReceiptSet:
		return datagram.LaneControl, true
	case *NeighborsRequest, *NeighborsReply, *OutageReport, *HubComplaint:
		return datagram.LaneControl, true
	case *Probe:
		return datagram.LaneBulk, true
	case *Chunk:
		return datagram.LaneBulk, message.RequestId == 0
	default:
		return 0, false
	}
}

// IsCritical returns datagram.Message.IsCritical for message. The sender of a last attempt has no time for another.
func IsCritical(message any) bool {
	control, _ := message.(*ChunkControl)
	return control.GetIsLastAttempt()
}

// AppendMessage appends message's frame without its length, as Decode takes it.
func AppendMessage(buffer []byte, message Message) ([]byte, error) {
	return appendBody(buffer, message)
}
