package retention_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// graceRounds close a gap in a window of windowRounds.
const graceRounds = windowRounds

func getVariant(node *engine.Node, header *round.Header) store.Variant {
	_, variant, _ := store.FindVariant(node.Store, header.ID)
	return variant
}

// commitGap commits a round, a gap and another round, and returns the first of them.
func (s *scenario) commitGap() (previous *round.Header) {
	previous = s.runRounds(1)
	s.skipNumbers(3)
	s.signer.WaitForCheckpoint(s.runRounds(1))
	return previous
}

// releaseAfter releases a child of previous. The next round continues the committed chain.
func (s *scenario) releaseAfter(previous *round.Header) *round.Header {
	s.signer.SetTip(previous.ID)
	late := s.releaseRound(0)
	s.signer.SetTip(s.signer.Checkpoint.Round)
	s.run(2 * interval)
	return late
}

// forgeSeal gives the voters a seal of header, and asks them for its receipts, as a hostile publisher would.
// It returns the number of receipts of both kinds.
func (s *scenario) forgeSeal(header *round.Header) (receiptCount int) {
	config := s.signer.Machine.Config
	forged := seal.Sign(config.Parameters, config.PublisherPrivateKey, header.ID, false)
	for _, voter := range s.listVoters() {
		voter.Observe = func(step engine.Step) {
			for _, action := range step.Actions {
				send, _ := action.(core.Send)
				if receipt, isReceipt := send.Message.(interface {
					GetReceipt() []byte
					GetHeaderHash() []byte
				}); isReceipt && round.Hash(receipt.GetHeaderHash()) == header.Hash {
					receiptCount++
				}
			}
		}
		for _, message := range []wire.Message{
			&wire.Seals{Seals: forged[:]}, &wire.ReceiptRequest{Rounds: []round.Number{header.Number}},
			&wire.StorageReceiptRequest{Round: header.Number, HeaderHash: header.Hash[:]},
		} {
			voter.Inject(core.MessageReceived{Peer: s.signer.ID, Message: message})
		}
	}
	s.run(2 * interval)
	return receiptCount
}

// The scenario fails if the late round is pruned within a window of its release.
func TestRoundThatIsReleasedIntoAnOldGapStaysForAWindow(t *testing.T) {
	for _, laterCount := range []int{0, graceRounds - 2} {
		s := newScenario(t)
		previous := s.commitGap()
		s.runRounds(laterCount)
		s.run(window / 2)
		late := s.releaseAfter(previous)
		s.forgeSeal(late)
		require.True(t, getVariant(s.Members[0], late).IsAccepted)
		s.run(window - 5*interval)
		require.LessOrEqual(t, getOldestRound(s.Members[0]), late.Number)
		s.runRounds(graceRounds + 2*windowRounds)
		s.requirePruned(maxDelay, s.Nodes...)
	}
}

func TestRoundThatIsReleasedIntoAClosedGapIsNotAccepted(t *testing.T) {
	s := newScenario(t)
	previous := s.commitGap()
	s.runRounds(graceRounds + 1)
	late := s.releaseAfter(previous)
	delete(s.releaseTimes, late.Number)
	require.False(t, getVariant(s.Publisher, late).IsSealed)
	require.Zero(t, s.forgeSeal(late))
	require.True(t, getVariant(s.Members[0], late).IsSealed)
	for _, voter := range s.listVoters() {
		require.NotZero(t, getVariant(voter, late).SampledAt)
		require.False(t, getVariant(voter, late).IsAccepted)
	}
}

func TestMemberThatReturnsAfterAGapHasClosedAcceptsItsRound(t *testing.T) {
	s := newScenario(t)
	previous, member := s.commitGap(), s.Members[0]
	member.Kill()
	late := s.releaseAfter(previous)
	s.runRounds(graceRounds + 1)
	require.True(t, s.signer.Checkpoint.IsInClosedGap(s.GetNetworkFile().Parameters, late.Number))
	member.Start()
	s.runRounds(3)
	require.True(t, getVariant(member, late).IsAccepted)
	require.Positive(t, s.forgeSeal(late))
}

func TestVotersSignNoSecondHeaderOfACountedNumber(t *testing.T) {
	for name, changeTerm := range map[string]func(*round.Term){
		"same term": func(*round.Term) {}, "later term": func(term *round.Term) { term.Counter++ },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			previous := s.runRounds(1)
			s.runRounds(3)
			fields := round.HeaderFields{
				NetworkID: previous.NetworkID, Parent: previous.ID, Term: previous.Term, ReleasedAt: s.signer.GetWallTime(),
				Commitments: [][]byte{make([]byte, s.signer.Costs.CommitmentBytes)},
			}
			changeTerm(&fields.Term)
			second, err := fields.Sign(s.signer.Machine.Config.PublisherPrivateKey)
			require.NoError(t, err)
			s.StoreColumns(s.GetRound(second), round.AllColumns(), s.listVoters()...)
			require.Zero(t, s.forgeSeal(second))
		})
	}
}

func TestVotersRefuseAFloorBeyondAnOpenGap(t *testing.T) {
	s := newScenario(t)
	previous := s.commitGap()
	s.run(window + maxDelay)
	section := s.signer.Checkpoint.Retention
	require.Equal(t, previous.Number+1, section.Floor)
	require.Greater(t, section.Marks.GetExpirableRound(), section.Floor)
	section.Floor++
	require.Zero(t, s.countVotes(s.signRevision(section), s.listVoters()...))
	section.Floor--
	require.Equal(t, len(s.listVoters()), s.countVotes(s.signRevision(section), s.listVoters()...))
}
