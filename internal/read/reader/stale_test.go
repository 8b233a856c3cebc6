package reader_test

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

// hideRound makes the nodes with the given indexes lack the round of header.
func (n *virtualNetwork) hideRound(header *round.Header, indexes ...int) {
	for _, index := range indexes {
		n.Mocks[index].Missing.Store(header.ID, nil)
	}
}

func TestOneStaleNodeDoesNotDecideARoundsHeader(t *testing.T) {
	runInVirtualTime(t, 4, func(t *testing.T, n *virtualNetwork) {
		for range 3 {
			n.hideRound(n.ReleaseInTerm(n.GetNewestRound(), round.Term{Counter: 1}), 1, 2, 3)
		}
		expected := n.ReleaseInTerm(round.ID{}, round.Term{Counter: 2})
		n.hideRound(expected, 0)
		n.hideRound(n.ReleaseInTerm(expected.ID, round.Term{Counter: 2}), 0)
		for _, mock := range n.Mocks {
			mock.IsVoteIntact.Store(true)
		}
		result, err := n.openReader(1).Sample(t.Context(), 1, 1)
		require.NoError(t, err)
		require.Equal(t, expected.ID, result.Header.ID)
		_, err = n.openReader(1).Sample(t.Context(), 3, 1)
		require.ErrorIs(t, err, reader.ErrUnavailable)
	})
}

func TestClientLooksBeyondItsStalePeers(t *testing.T) {
	for _, clockLag := range []time.Duration{0, time.Hour} {
		runInVirtualTime(t, 8, func(t *testing.T, n *virtualNetwork) {
			first, r := n.commitEntry(round.ID{}, time.Now().Add(clockLag)), n.openReader(3)
			for _, node := range n.Mocks[:3] {
				_, err := r.ReadHeadersFrom(t.Context(), node.Record, 0, 1)
				require.NoError(t, err)
			}
			_, err := r.ReadNewestHeader(t.Context())
			require.NoError(t, err)
			second := n.commitEntry(first.ID, time.Now().Add(clockLag))
			n.hideRound(second, 0, 1, 2)
			time.Sleep(2 * settings.Interval)
			committed, err := r.PollCheckpoint(t.Context())
			require.NoError(t, err)
			newest, err := r.ReadNewestHeader(t.Context())
			require.NoError(t, err)
			require.Equal(t, []round.ID{second.ID, second.ID}, []round.ID{committed.Round, newest.ID})
		})
	}
}

func TestClientOutlivesItsBootstrapNodes(t *testing.T) {
	runInVirtualTime(t, 4, func(t *testing.T, n *virtualNetwork) {
		reference, data := publishRandom(n.Network, 0, 1000)
		r := n.openReader(1)
		requireFetch(t, r, reference, data)
		n.Mocks[0].Stop()
		requireFetch(t, r, reference, data)
	})
}

func TestOneNodesPruningClaimExpiresNothing(t *testing.T) {
	runInVirtualTime(t, 6, func(t *testing.T, n *virtualNetwork) {
		retained := n.commitEntry(round.ID{}, time.Now())
		n.commitEntry(round.ID{Number: 10 * retentionRounds}, time.Now())
		n.Mocks[0].SetFault(readertest.FaultAllPruned)
		_, err := n.openReader(1).ReadHeader(t.Context(), retained.ID)
		require.ErrorIs(t, err, reader.ErrUnavailable)
	})
}

func TestConnectedClientLearnsOfAnUpdate(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, n *virtualNetwork) {
		reference, data := publishRandom(n.Network, 0, 1000)
		r := n.openReader(1)
		requireFetch(t, r, reference, data)
		updated, err := n.File.SignUpdate(n.RegistryKey, network.Change{NewestRound: 1, Interval: 2 * settings.Interval})
		require.NoError(t, err)
		n.Updated.Store(updated)
		for range 62 {
			time.Sleep(time.Second)
			requireFetch(t, r, reference, data)
		}
		require.EqualValues(t, 1, r.GetNetwork().GetConfigurationVersion())
	})
}

func TestRoundThatIsReadableAtTheEndOfAnAuditIsNotLost(t *testing.T) {
	for outage, lostCount := range map[time.Duration]int{5 * time.Second: 0, time.Hour: 1} {
		runInVirtualTime(t, 4, func(t *testing.T, n *virtualNetwork) {
			n.commitEntry(round.ID{}, time.Now().Add(-time.Minute))
			n.Withhold(round.AllColumns())
			defer time.AfterFunc(outage, func() { n.Withhold(round.ColumnSet{}) }).Stop()
			result, err := n.openReader(4).Audit(t.Context(), reader.AuditOptions{CellCount: 1})
			require.NoError(t, err)
			require.Len(t, result.LostRounds, lostCount)
		})
	}
}

func TestStaleNodesHideNoLostRoundFromAnAudit(t *testing.T) {
	runInVirtualTime(t, 12, func(t *testing.T, n *virtualNetwork) {
		releasedAt := time.Now().Add(-time.Minute)
		n.hideRound(n.ReleaseFields(round.HeaderFields{ReleasedAt: releasedAt}, nil), 10, 11)
		n.hideRound(n.commitEntry(round.ID{}, releasedAt), 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		n.Withhold(round.AllColumns())
		for range 8 {
			result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 1, ChecksAllRounds: true})
			require.NoError(t, err)
			require.Equal(t, []round.Number{1}, result.LostRounds)
		}
	})
}

// Only the last two nodes have the empty round 2, the lost round 3 and the checkpoint that counts them.
func TestStaleNodesOfTheSameTermHideNoLostRoundFromAnAudit(t *testing.T) {
	runInVirtualTime(t, 24, func(t *testing.T, n *virtualNetwork) {
		releasedAt := time.Now().Add(-time.Minute)
		releaseEmptyRound := func() *round.Header {
			header := n.ReleaseFields(round.HeaderFields{Parent: n.GetNewestRound(), Term: n.GetFirstTerm(), ReleasedAt: releasedAt}, nil)
			n.counted = append(n.counted, header.ID)
			return header
		}
		staleProof := n.SignProof(releaseEmptyRound().ID)
		empty := releaseEmptyRound()
		lost := n.commitEntry(empty.ID, releasedAt)
		for index, node := range n.Mocks[:22] {
			n.hideRound(empty, index)
			n.hideRound(lost, index)
			node.Proof.Store(staleProof)
		}
		n.Withhold(round.AllColumns())
		for range 4 {
			result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 1, ChecksAllRounds: true})
			require.NoError(t, err)
			require.Equal(t, []round.Number{3}, result.LostRounds)
		}
	})
}

// The voters are out of reach only in the middle of the confirmation, whose last read ends about 10 s after their return.
// The columns return after that read, and before that of a repeated audit, which starts over a second later.
func TestPartialOutageDuringTheConfirmationOfALossLosesNoRound(t *testing.T) {
	for range 4 { // The client asks the nodes in random order, which delays that read in about 1 of 200 audits.
		auditDuringPartialOutage(t)
	}
}

func auditDuringPartialOutage(t *testing.T) {
	runInVirtualTime(t, 8, func(t *testing.T, n *virtualNetwork) {
		first := n.commitEntry(round.ID{}, time.Now())
		// The release time keeps this round recent throughout the audit.
		n.StoreCertificate(n.commitEntry(first.ID, time.Now().Add(time.Hour)))
		n.Withhold(round.AllColumns())
		defer time.AfterFunc(23*time.Second, func() { n.Withhold(round.ColumnSet{}) }).Stop()
		for _, node := range n.Mocks[1:] {
			defer time.AfterFunc(6*time.Second, func() { node.SetFault(readertest.FaultSilent) }).Stop()
			defer time.AfterFunc(12*time.Second, func() { node.SetFault(readertest.FaultNone) }).Stop()
		}
		r, err := reader.Open(reader.Options{Network: n.File, Timeout: 4 * time.Second, PacketConn: n.sockets.openSocket()})
		require.NoError(t, err)
		defer r.Close()
		result, err := r.Audit(t.Context(), reader.AuditOptions{CellCount: 1, ChecksAllRounds: true})
		require.Empty(t, result.LostRounds)
		if err != nil {
			require.ErrorContains(t, err, "reaches few of its voters")
		}
	})
}

// partitionedSocket sends only to the first reachableCount nodes until endsAt.
type partitionedSocket struct {
	net.PacketConn
	reachableCount int
	endsAt         time.Time
}

func (s partitionedSocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	if address.(*net.UDPAddr).Port > s.reachableCount && time.Now().Before(s.endsAt) {
		return len(payload), nil
	}
	return s.PacketConn.WriteTo(payload, address)
}

// auditThroughPartition audits a network that releases and certifies a round in each interval. The first signerCount voters commit it.
func (n *virtualNetwork) auditThroughPartition(reachableCount int, outage time.Duration, signerCount int) (reader.Audit, error) {
	return n.auditAtReleasePeriod(5*settings.Interval, reachableCount, outage, signerCount)
}

func (n *virtualNetwork) auditAtReleasePeriod(period time.Duration, reachableCount int, outage time.Duration, signerCount int) (reader.Audit, error) {
	term := n.GetFirstTerm()
	term.Nonce = round.NewSealingNonce(1)
	releaseRound := func(signerCount int) {
		header := n.ReleaseFields(round.HeaderFields{Parent: n.GetNewestRound(), Term: term, ReleasedAt: time.Now()}, nil)
		n.StoreCertificate(header)
		if signerCount > 0 {
			n.counted = append(n.counted, header.ID)
			proof := n.SignProofInTerm(term, n.counted...)
			proof.Votes = proof.Votes[:signerCount]
			for _, node := range n.Mocks {
				node.Proof.Store(proof)
			}
		}
	}
	releaseRound(len(n.Mocks))
	go func() {
		for ticks := time.Tick(period); ; {
			select {
			case <-n.t.Context().Done():
				return
			case <-ticks:
				releaseRound(signerCount)
			}
		}
	}()
	socket := partitionedSocket{n.sockets.openSocket(), reachableCount, time.Now().Add(outage)}
	r, err := reader.Open(reader.Options{Network: n.File, Timeout: 10 * time.Second, PacketConn: socket})
	require.NoError(n.t, err)
	defer r.Close()
	return r.Audit(n.t.Context(), reader.AuditOptions{CellCount: 1})
}

// Four of seven voters can commit, but cannot elect.
func TestPartialOutageOfTheAuditorIsNoLackOfElectors(t *testing.T) {
	areVotesIntact := true
	runAudit := func(outage time.Duration, signerCount int) (result reader.Audit, err error) {
		runInVirtualTime(t, 7, func(_ *testing.T, n *virtualNetwork) {
			for _, node := range n.Mocks {
				node.IsVoteIntact.Store(areVotesIntact)
			}
			result, err = n.auditThroughPartition(4, outage, signerCount)
		})
		return result, err
	}
	for outage, signerCount := range map[time.Duration]int{35 * time.Second: 7, 10 * time.Second: 4} {
		result, err := runAudit(outage, signerCount)
		require.NoError(t, err)
		require.Equal(t, 7, result.Members.Live, "outage of %s", outage)
	}

	_, err := runAudit(time.Hour, 5)
	require.ErrorContains(t, err, "too few members answered this client")

	// The auditor receives the same messages as if the other three were dead.
	result, err := runAudit(time.Hour, 4)
	require.NoError(t, err)
	require.Equal(t, coverage.QuorumUnconfirmed, result.Quorum.ElectionState)
	require.False(t, slices.ContainsFunc(result.Risks, coverage.Risk.IsLost))

	result, err = runAudit(time.Hour, 0)
	require.NoError(t, err)
	require.Equal(t, coverage.QuorumLost, result.Quorum.ElectionState, "nothing is committed")

	areVotesIntact = false
	result, err = runAudit(time.Hour, 4)
	require.NoError(t, err)
	require.Equal(t, coverage.QuorumLost, result.Quorum.ElectionState, "the silent voters alone cannot elect")
}

func TestPartialOutageOfTheAuditorIsNoLackOfMembers(t *testing.T) {
	// The three nodes with full custody can seal, but cannot commit.
	for _, reachableCount := range []int{1, 3} {
		runAudit := func(outage time.Duration, signerCount int) (result reader.Audit, err error) {
			runSynctest(t, func(t *testing.T) {
				n := &virtualNetwork{t: t, sockets: &memoryNetwork{}}
				n.Network = readertest.StartNetworkWithSockets(t, n.sockets.openSocket, settings, round.ColumnCount, round.ColumnCount, round.ColumnCount, 8, 8, 8, 8)
				result, err = n.auditThroughPartition(reachableCount, outage, signerCount)
			})
			return result, err
		}
		result, err := runAudit(35*time.Second, 7)
		require.NoError(t, err)
		require.Equal(t, 7, result.Members.Live)

		_, err = runAudit(time.Hour, 7)
		require.ErrorContains(t, err, "too few members answered this client")

		result, err = runAudit(time.Hour, 0)
		require.NoError(t, err)
		require.Equal(t, reachableCount, result.Members.Live)
		require.Equal(t, reachableCount == 1, result.Sealing.State == coverage.QuorumLost)
	}
}

func TestAuditFailsIfACheckpointOutlivesEveryHeader(t *testing.T) {
	runInVirtualTime(t, 4, func(t *testing.T, n *virtualNetwork) {
		_, err := n.openReader(4).Audit(t.Context(), reader.AuditOptions{CellCount: 1})
		require.NoError(t, err)
		n.hideRound(n.commitEntry(round.ID{}, time.Now()), 0, 1, 2, 3)
		_, err = n.openReader(4).Audit(t.Context(), reader.AuditOptions{CellCount: 1})
		require.ErrorContains(t, err, "rounds up to 1 are committed")
	})
}

func TestAuditFailsIfABaseOutlivesEveryHeader(t *testing.T) {
	runInVirtualTime(t, 4, func(t *testing.T, n *virtualNetwork) {
		base := releaseInFirstTerm(n.Network)
		n.hideRound(base, 0, 1, 2, 3)
		rotated, err := n.File.SignUpdate(n.RegistryKey, network.Change{
			NewestRound: base.Number, PublisherKey: identity.GetPublicKey(n.Nodes[0].PrivateKey),
			HasBase: true, BaseHeader: base.Encode(), BaseCheckpoint: n.SignProof(base.ID).Checkpoint.EncodeContents(),
		})
		require.NoError(t, err)
		r, err := reader.Open(reader.Options{Network: rotated, PacketConn: n.sockets.openSocket()})
		require.NoError(t, err)
		defer r.Close()
		_, err = r.Audit(t.Context(), reader.AuditOptions{CellCount: 1})
		require.ErrorContains(t, err, "rounds up to 1 are committed")
	})
}

// The configuration updates arrive after 0.6 s, the registry after 1.2 s, and the records after 1.8 s.
func TestDirectoryDownloadThatProgressesOutlastsTheTimeout(t *testing.T) {
	runInVirtualTime(t, 1, func(t *testing.T, n *virtualNetwork) {
		n.Mocks[0].ReplyDelay.Store(int64(600 * time.Millisecond))
		downloadDirectory := func(timeout time.Duration) error {
			r, err := reader.Open(reader.Options{Network: n.File, Timeout: timeout, PacketConn: n.sockets.openSocket()})
			require.NoError(t, err)
			defer r.Close()
			_, err = r.GetDirectory(t.Context())
			return err
		}
		require.NoError(t, downloadDirectory(time.Minute))
		require.NoError(t, downloadDirectory(time.Second))
	})
}

func TestClientOnTheMinoritySideConfirmsNoSupersededHeader(t *testing.T) {
	runInVirtualTime(t, 8, func(t *testing.T, n *virtualNetwork) {
		superseded := n.ReleaseInTerm(round.ID{}, round.Term{Counter: 1})
		n.hideRound(superseded, 2, 3, 4, 5, 6, 7)
		current := n.ReleaseInTerm(round.ID{}, round.Term{Counter: 2})
		n.hideRound(current, 0, 1)
		for _, mock := range n.Mocks {
			mock.IsVoteIntact.Store(true)
		}
		result, err := n.openReader(8).Sample(t.Context(), 1, 1)
		require.NoError(t, err)
		require.Equal(t, current.ID, result.Header.ID)

		setFaults(readertest.FaultSilent, n.Mocks[2:]...)
		result, err = n.openReader(2).Sample(t.Context(), 1, 1)
		require.False(t, err == nil && result.IsAvailable() && result.Header.ID == superseded.ID, "the sample confirms the superseded header")
	})
}
