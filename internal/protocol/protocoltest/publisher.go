package protocoltest

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// Signer releases rounds in the terms of one publisher node, when a test says so.
type Signer struct {
	*engine.Node
	// Terms holds every term that the node has started.
	Terms []core.TermStarted
	// Certified holds the notice of each certified round, and CertifiedAt its time.
	Certified   map[round.ID]core.RoundCertified
	CertifiedAt map[round.ID]time.Duration
	// Checkpoint is the last one that the node has committed.
	Checkpoint *checkpoint.Checkpoint

	network *Network
	hasTerm bool
	tip     round.ID
}

// NewSigner observes a publisher node from now on. It replaces node.Observe.
func (n *Network) NewSigner(node *engine.Node) *Signer {
	s := &Signer{Node: node, network: n, Certified: map[round.ID]core.RoundCertified{}, CertifiedAt: map[round.ID]time.Duration{}}
	node.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			if notice, isNotice := action.(core.Notice); isNotice {
				s.handleNotice(step.Now, notice.Event)
			}
		}
	}
	return s
}

// StartStandby adds and starts a further publisher.
func (n *Network) StartStandby() *Signer {
	options := engine.NewNodeOptions(round.ColumnCount)
	options.IsPublisher = true
	standby := n.NewSigner(n.AddNode(options))
	standby.Start()
	return standby
}

func (s *Signer) handleNotice(now time.Duration, notice core.Event) {
	switch notice := notice.(type) {
	case core.TermStarted:
		s.Terms, s.hasTerm, s.tip = append(s.Terms, notice), true, round.ID{}
		s.Checkpoint = notice.Checkpoint
		if notice.Parent != nil {
			s.tip = notice.Parent.ID
		}
	case core.CheckpointCommitted:
		s.Checkpoint = notice.Checkpoint
	case core.TermEnded:
		s.hasTerm = false
	case core.RoundCertified:
		s.Certified[notice.Header.ID], s.CertifiedAt[notice.Header.ID] = notice, now
	}
}

// HasTerm reports whether the node may sign.
func (s *Signer) HasTerm() bool { return s.hasTerm && s.IsRunning() }

// WaitForTerm runs until the node has a term, and returns it.
func (s *Signer) WaitForTerm() core.TermStarted {
	s.network.t.Helper()
	require.True(s.network.t, s.network.RunUntil(2*time.Minute, s.HasTerm), "the publisher has no term")
	return s.Terms[len(s.Terms)-1]
}

// Restart kills the node and starts it with disk.
func (s *Signer) Restart(disk *storetest.Memory) {
	s.hasTerm = false
	RestartWithDisk(s.Node, disk)
}

// RestartWithDisk kills a node, unless it is stopped, and starts it with disk.
func RestartWithDisk(node *engine.Node, disk *storetest.Memory) {
	if node.IsRunning() {
		node.Kill()
	}
	node.Store = disk
	node.Start()
}

// SetTip makes id the parent of the next round.
func (s *Signer) SetTip(id round.ID) { s.tip = id }

// SignRound signs the next round of the node's last term.
func (s *Signer) SignRound(rowCount int) engine.Round {
	n, config := s.network, s.Machine.Config
	n.t.Helper()
	header, err := round.HeaderFields{
		NetworkID: config.NetworkID, Parent: s.tip, ReleasedAt: engine.StartTime.Add(n.Now()), Term: s.Terms[len(s.Terms)-1].Term,
		Commitments: slices.Repeat([][]byte{make([]byte, s.Costs.CommitmentBytes)}, rowCount),
	}.Sign(config.PublisherPrivateKey)
	require.NoError(n.t, err)
	s.tip = header.ID
	return n.GetRound(header)
}

// Release releases the next round of the node's term.
func (s *Signer) Release(rowCount int) *round.Header { return s.ReleaseDependent(rowCount, 0) }

// ReleaseDependent is Release with a core.RoundReleased.FirstRequiredRound.
func (s *Signer) ReleaseDependent(rowCount int, firstRequiredRound round.Number) *round.Header {
	s.network.t.Helper()
	require.True(s.network.t, s.HasTerm(), "the publisher has no term")
	built := s.SignRound(rowCount)
	require.NoError(s.network.t, s.Store.Commit(built.GetBatch(round.AllColumns())))
	s.Inject(core.RoundReleased{Header: built.Header, Columns: built.Columns, FirstRequiredRound: firstRequiredRound})
	return built.Header
}

// IsCertified reports whether the node has raised core.RoundCertified for header.
func (s *Signer) IsCertified(header *round.Header) bool { return s.Certified[header.ID].Header != nil }

// WaitForCertificate runs until header is certified.
func (s *Signer) WaitForCertificate(header *round.Header) core.RoundCertified {
	s.network.t.Helper()
	require.True(s.network.t, s.network.RunUntil(2*time.Minute, func() bool { return s.IsCertified(header) }), "round %d is not certified", header.Number)
	return s.Certified[header.ID]
}

// ReleaseCertified waits for a term, and then for the certificate of a new round of one row.
func (s *Signer) ReleaseCertified() *round.Header {
	s.network.t.Helper()
	s.WaitForTerm()
	return s.WaitForCertificate(s.Release(1)).Header
}

// IsCounted reports whether the node has committed a checkpoint that counts header, a round of its chain.
func (s *Signer) IsCounted(header *round.Header) bool { return s.Checkpoint.CountsRound(header.Number) }

// WaitForCheckpoint runs until IsCounted holds.
func (s *Signer) WaitForCheckpoint(header *round.Header) {
	s.network.t.Helper()
	isCounted := s.network.RunUntil(2*time.Minute, func() bool { return s.IsCounted(header) })
	require.True(s.network.t, isCounted, "no checkpoint counts round %d", header.Number)
}

// ReleaseCommitted waits for a term, and then for the checkpoint of a new round of one row.
func (s *Signer) ReleaseCommitted() *round.Header {
	s.network.t.Helper()
	header := s.ReleaseCertified()
	s.WaitForCheckpoint(header)
	return header
}

// SetPartition moves nodes to a partition; 0 is that of all others.
func SetPartition(partition int, nodes ...*engine.Node) {
	for _, node := range nodes {
		node.Host.SetPartition(partition)
	}
}
