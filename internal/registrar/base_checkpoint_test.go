package registrar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/round"
)

func TestBaseNeedsTheNextCommitteeOnceATermOfItIsGranted(t *testing.T) {
	acting, next := &membership.Committee{Hash: round.Hash{1}}, &membership.Committee{Hash: round.Hash{2}}
	tip := &round.Header{Term: round.Term{Counter: 1, Committee: acting.Hash}}
	reports := checkpointReports{grantedTerm: tip.Term}
	require.Equal(t, []*membership.Committee{acting}, reports.listCommittees(tip, acting, next))
	reports.grantedTerm = round.Term{Counter: 2, Committee: next.Hash}
	require.Equal(t, []*membership.Committee{acting, next}, reports.listCommittees(tip, acting, next))
}

func TestBaseNamesTheNewestCheckpointThatMayBeCommitted(t *testing.T) {
	file := &network.File{Parameters: round.Parameters{RetentionRounds: 100}}
	term := round.Term{Counter: 1, Nonce: round.NewSealingNonce(1)}
	getHeader := func(number byte) *round.Header {
		id := round.ID{Number: uint64(number), Hash: round.Hash{number}}
		return &round.Header{ID: id, ParentHash: round.Hash{number - 1}, Term: term}
	}
	readHeader := func(id round.ID) (*round.Header, error) { return getHeader(byte(id.Number)), nil }
	countRounds := func(numbers ...byte) *checkpoint.Checkpoint {
		contents := checkpoint.Contents{Term: term, FirstRound: 1, FirstSealedRound: 1}
		for _, number := range numbers {
			contents = contents.AddRound(file.Parameters, getHeader(number).ID)
		}
		return &checkpoint.Checkpoint{Contents: contents}
	}
	genuine, forged := countRounds(1, 2, 4, 5), countRounds(1, 4, 5, 6)
	reports := checkpointReports{
		proof: &checkpoint.Proof{Checkpoint: countRounds(1, 2)}, signed: []*checkpoint.Checkpoint{genuine, forged},
	}
	for base, expected := range map[byte]*checkpoint.Checkpoint{
		7: genuine, 4: countRounds(1, 2, 4), 3: countRounds(1, 2),
	} {
		require.Equal(t, expected.EncodeContents(), reports.encodeBase(file, getHeader(base), readHeader), base)
	}
	require.Nil(t, checkpointReports{}.encodeBase(file, getHeader(7), readHeader))
}
