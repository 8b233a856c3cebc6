package generator

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
)

// chain signs the rounds, all in the term of the network's newest checkpoint.
type chain struct {
	Options
	network *storedNetwork
	codec   commitment.Codec
	// newest is the number of the round that is released at endsAt.
	newest round.Number
	endsAt time.Time
	// last is the round that was generated last.
	last       round.ID
	payloads   map[payloadKey]payload
	durability checkpoint.Durability
	index      *namespaceIndex
}

type generatedRound struct {
	payload
	header *round.Header
	// columns is nil for a round without rows.
	columns     []commitment.VerifiedChunk
	seal        seal.Seal
	certificate []byte
}

func newChain(options Options, target *storedNetwork, endsAt time.Time) (*chain, error) {
	if options.RowCount > target.file.MaxRows {
		return nil, fmt.Errorf("the row count is %d, but the network allows at most %d", options.RowCount, target.file.MaxRows)
	}
	codec, err := schemes.New(target.file.Scheme)
	c := &chain{
		Options: options, network: target, codec: codec, newest: options.ExpiredCount + options.RoundCount, endsAt: endsAt,
		last: round.ID{Number: options.ExpiredCount}, payloads: map[payloadKey]payload{},
	}
	if options.ExpiredCount > 0 {
		c.last.Hash[0] = 1
	}
	c.index = newNamespaceIndex(c.last)
	return c, err
}

func (c *chain) hasNextRound() bool { return c.last.Number < c.newest }

// generateRounds returns the next rounds.
func (c *chain) generateRounds() ([]generatedRound, error) {
	roundCount := min(batchRoundCount, c.newest-c.last.Number, min(c.DataPeriod, batchRoundCount)*uint64(batchRowCount/c.RowCount))
	rounds := make([]generatedRound, roundCount)
	if err := c.encodePayloads(len(rounds)); err != nil {
		return nil, err
	}
	for index := range rounds {
		if err := c.signHeader(&rounds[index]); err != nil {
			return nil, err
		}
	}
	if err := runParallel(len(rounds), func(index int) error { return c.confirmRound(&rounds[index]) }); err != nil {
		return nil, err
	}
	_, err := certificate.Verify(c.network.file, rounds[0].certificate)
	return rounds, err
}

// signHeader makes next the round after c.last.
func (c *chain) signHeader(next *generatedRound) (err error) {
	number, file := c.last.Number+1, c.network.file
	key, hasRows := c.getPayloadKey(number)
	if summary := c.index.GetSummary(); summary != nil && !c.OmitsIndex {
		if next.payload, err = c.addSummary(key, hasRows, summary); err != nil {
			return err
		}
	} else if hasRows {
		next.payload = c.payloads[key]
	}
	next.header, err = round.HeaderFields{
		NetworkID: file.NetworkID, Parent: c.last, Term: c.network.proof.Checkpoint.Term,
		ReleasedAt: c.endsAt.Add(-time.Duration(c.newest-number) * file.Interval),
		DataBytes:  next.dataBytes, IndexBytes: len(next.index), Commitments: commitment.ListCommitments(next.rows),
		CertifiedAncestors: 1<<min(c.last.Number, round.VouchedRoundCount) - 1,
	}.Sign(c.network.publisherKey)
	if err == nil {
		c.last, c.durability = next.header.ID, c.durability.AddRound(number-1, number, len(next.rows) > 0, false)
		c.index.commitRound(next.header, next.payload)
	}
	return err
}

// confirmRound adds the columns, the seal, and a certificate with the receipts of a random quorum.
func (c *chain) confirmRound(signed *generatedRound) (err error) {
	header, proof, voters := signed.header, c.network.proof, c.network.voters
	signed.seal = seal.Sign(c.network.file.Parameters, c.network.publisherKey, header.ID, false)
	certified := certificate.Certificate{Header: header, Committee: proof.Committee, Publishers: proof.Publishers}
	for _, index := range rand.New(rand.NewPCG(header.Number, 0)).Perm(len(voters)) {
		if len(certified.Receipts) <= proof.CountVoters()/2 || certified.GetColumns().Len() < round.DataColumnCount {
			certified.Receipts = append(certified.Receipts, certificate.SignReceipt(voters[index].key, header, voters[index].record.Columns))
		}
	}
	signed.certificate = certified.Encode()
	signed.columns, err = c.codec.AssembleColumns(header, signed.rows)
	return err
}

// getCheckpoint returns the checkpoint that counts all rounds, and gives them the ages of their release times.
func (c *chain) getCheckpoint() *checkpoint.Checkpoint {
	file, earlier := c.network.file, c.network.proof.Checkpoint
	contents := checkpoint.Contents{Term: earlier.Term, Round: c.last, FirstRound: 1, FirstSealedRound: 1}
	contents.Tokens, contents.Durability, contents.Retention.Floor = earlier.Tokens, c.durability, c.ExpiredCount+1
	for index := range contents.Retention.Marks {
		ageRounds := (uint64(index+1)*file.RetentionRounds + checkpoint.MarkCount - 1) / checkpoint.MarkCount
		contents.Retention.Marks[index] = c.newest - min(c.newest, ageRounds)
	}
	if !c.OmitsIndex {
		contents.Index = c.index.committed.Index
	}
	contents.SetCommittees(round.CommitteeRanges{{Committee: earlier.Term.Committee, First: 1, Last: c.newest}})
	return contents.Sign(c.network.publisherKey, file.NetworkID)
}
