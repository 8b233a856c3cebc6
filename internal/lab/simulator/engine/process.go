package engine

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// process drives one machine from its start to its end. It is the simulator's
// counterpart of the node's event loop.
type process struct {
	node    *Node
	stepper protocol.Stepper
	pools   [core.QueueCount]jobPool
	meter   meter
	disk    hardDisk
	// timerAt is the deadline for which onTimer is scheduled, if isTimerArmed.
	timerAt      time.Duration
	isTimerArmed bool
	onTimer      func()
}

func (p *process) step(event core.Event) { p.stepAndObserve(Step{Event: event}) }

func (p *process) stepAndObserve(step Step) {
	node := p.node
	step.Now = node.Host.Now()
	node.Host.UseCPU(node.Costs.Step)
	step.Actions = p.stepper.Step(protocol.ReadClock(p.stepper, step.Now, node.GetWallTime()), step.Event)
	if node.Observe != nil {
		node.Observe(step)
	}
	for _, action := range step.Actions {
		p.performAction(action)
	}
	p.armTimer()
}

func (p *process) armTimer() {
	if deadline, ok := p.stepper.GetDeadline(); ok && (!p.isTimerArmed || deadline < p.timerAt) {
		p.timerAt, p.isTimerArmed = deadline, true
		p.node.Host.After(deadline-p.node.Host.Now(), p.onTimer)
	}
}

func (p *process) handleTimer() {
	now := p.node.Host.Now()
	if !p.isTimerArmed || p.timerAt > now {
		return
	}
	p.isTimerArmed = false
	if deadline, ok := p.stepper.GetDeadline(); ok && deadline <= now {
		p.step(core.TimerExpired{})
	} else {
		p.armTimer()
	}
}

func (p *process) performAction(action core.Action) {
	switch action := action.(type) {
	case core.Send:
		p.sendMessage(action.Peer, action.Message, action.ReportsSent, 0)
	case core.SendChunk:
		p.sendMessage(action.Peer, wire.NewChunk(action.Chunk, action.RequestID), true, action.PacingRate)
	case core.Dial:
		p.dialPeer(action)
	case core.Disconnect:
		if peer := p.node.engine.GetNode(action.Peer); peer != nil {
			p.node.Host.Disconnect(peer.Host)
		}
	case core.RunJob:
		p.queueJob(action)
	case core.Notice:
		switch notice := action.Event.(type) {
		case core.ClientLoadChanged:
			p.node.Host.SetClientLimit(p.node.getLimits().GetClientLimit(notice.IsHigh))
		case core.ShapingChanged:
			p.node.Host.SetShapingRate(notice.BitsPerSecond)
			p.node.Host.SetCongestedRate(notice.GetCongestedRate())
		}
	}
}

func (p *process) sendMessage(peerID identity.NodeID, message wire.Message, reportsSent bool, pacingRate int64) {
	if peer := p.node.engine.GetNode(peerID); peer != nil {
		p.node.Host.Send(peer.Host, netmodel.Message{
			Payload: message, Bytes: wire.GetFrameBytes(message), ReportsSent: reportsSent, PacingRate: pacingRate,
		})
	}
}

func (p *process) dialPeer(dial core.Dial) {
	peer := p.node.engine.GetNode(dial.Peer)
	if peer != nil && len(dial.Addresses) > 0 && dial.Addresses[0] == peer.address {
		if dial.IsUrgent {
			p.node.Host.MarkUrgent(peer.Host)
		}
		if dial.IsDirectOnly && p.node.Host.NeedsRelay(peer.Host) {
			p.node.Host.StartRendezvous(peer.Host, func(*netmodel.Host) { p.step(core.RelayRequired{Peer: dial.Peer}) })
		} else {
			p.node.Host.Dial(peer.Host)
		}
		return
	}
	p.node.Host.After(netmodel.DialTimeout, func() { p.step(core.DialFailed{Peer: dial.Peer}) })
}

func (p *process) getPeerID(peer *netmodel.Host) identity.NodeID {
	return p.node.engine.nodeIDs[peer.Index]
}

// HandleConnected implements netmodel.Handler.
func (p *process) HandleConnected(peer *netmodel.Host, roundTrip time.Duration) {
	connected := core.PeerConnected{Peer: p.getPeerID(peer), RoundTrip: roundTrip, IsRelayed: p.node.Host.NeedsRelay(peer)}
	if peer.PeerClass == netmodel.ClassClient {
		connected.Quota = p.node.getLimits().GetClientQuota(netip.Addr{})
	}
	p.step(connected)
}

// HandleDisconnected implements netmodel.Handler.
func (p *process) HandleDisconnected(peer *netmodel.Host) {
	p.step(core.PeerDisconnected{Peer: p.getPeerID(peer)})
}

// HandleDialFailed implements netmodel.Handler.
func (p *process) HandleDialFailed(peer *netmodel.Host) {
	p.step(core.DialFailed{Peer: p.getPeerID(peer)})
}

// HandleRefusal implements netmodel.Handler.
func (p *process) HandleRefusal(receivedBytes int) {
	p.step(core.ConnectionRefused{ReceivedBytes: receivedBytes})
}

// HandleLinkSample implements netmodel.Handler.
func (p *process) HandleLinkSample(sample datagram.LinkSample) {
	p.step(core.LinkSampled{LinkSample: sample})
}

// HandleSent implements netmodel.Handler.
func (p *process) HandleSent(peer *netmodel.Host) { p.step(core.ChunkSent{Peer: p.getPeerID(peer)}) }

// HandleMessage implements netmodel.Handler. Like the transport, it closes the
// connection on a message that wire.Decode would refuse.
func (p *process) HandleMessage(peer *netmodel.Host, received netmodel.Message, queuedAt time.Duration) {
	message := received.Payload.(wire.Message)
	err := message.Validate()
	if received.Bytes > wire.MaxFrameBytes {
		err = fmt.Errorf("%d bytes exceed the frame limit", received.Bytes)
	}
	step := Step{Event: core.MessageReceived{Peer: p.getPeerID(peer), Message: message}, MessageBytes: received.Bytes, SentAt: queuedAt}
	if err == nil {
		p.stepAndObserve(step)
		return
	}
	p.node.Host.Disconnect(peer)
	if p.node.Observe != nil {
		step.Now, step.Event = p.node.Host.Now(), MessageRefused{Peer: p.getPeerID(peer), Message: message, Err: err}
		p.node.Observe(step)
	}
}
