package protocol

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/certification"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/indexing"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// A round's path through the publisher, from its release to the acknowledgement of its submissions.
// Package publishing describes the steps before the release. Each step here starts with a notice of an
// earlier one, and TestRoundTakesThePublishersPathInOrder in that package checks their order.
//
//	                        +-> 2 disseminate
//	1 release --------------+-> 3 seal ----- RoundSealed ----+
//	      RoundReleased     +-> 4 certify -- RoundCertified -+-> 5 commit -- CheckpointCommitted --> 6 acknowledge
//
//  1. Release (publishing, producer.assembleRound). At the header's release time, the producer raises
//     core.RoundReleased. It does not wait for its own disk.
//  2. Disseminate (confirmation, Confirmer.publishRound). The header and the chunks go to the members. Each one whose
//     columns are durable sends an attestation, and each such voter a wire.Receipt too.
//  3. Seal (sealing, sealer.sealIfHeld). With enough attestations, and the receipts of a quorum, the publisher
//     signs and spreads the seal, and raises core.RoundSealed. Members accept the round with the seal and the receipt set
//     that package receipts forms meanwhile. No later step waits for their verdicts.
//  4. Certify (certification, Collector.certifyIfReady). Receipts of a quorum that cover 64 columns form the
//     certificate. Once enough holders have stored its wire.CertificatePush, the collector raises core.RoundCertified.
//  5. Commit (certification, Proposer.proposeRounds). The proposer holds every undecided round, and so joins steps 3 and 4. It
//     sends a wire.CheckpointProposal for those that have had both notices, and the votes of a quorum form its proof. Once enough
//     holders have stored the wire.CheckpointPush, it raises core.CheckpointCommitted. One proposal is open at a time.
//  6. Acknowledge (publishing, producer.applyCheckpoint). The producer records each submission whose rounds all
//     count, raises publishing.Acknowledged, and answers the submitter. If a round had reduced durability, the
//     driver first passes certification.DurabilityAwaited, for which the Confirmer repeats steps 3 to 5.
//
// Steps 3 to 5 repeat their requests until they succeed. A round leaves the path in two ways:
//
//   - It is still incomplete when a later round has been complete for certification.GiveUpDelay. The next checkpoint
//     gives it up, with the rounds that require it, and step 6 packs their entries again.
//   - The term ends. The collector and the proposer drop their rounds, and the first checkpoint of the next
//     term decides which ones count. Its publisher reads the chain, and publishes again what that lacks of its queue.

// addPublisherComponents adds the components of steps 4 and 5, and the candidate whose term all steps need.
// Every node has those of the other steps.
func (m *Machine) addPublisherComponents(
	scheduler *upload.Scheduler, forwarder *certification.Forwarder, proofs *certification.ProofRetainer,
	committees *certification.CommitteeRecorder, indexer *indexing.Indexer,
) {
	m.Candidate = election.NewCandidate(m.Context, m.Discovery)
	searcher := certification.NewProofSearcher(m.Context, proofs)
	m.Candidate.SearchProofs = deferCalls(m.Context, searcher.SearchProofs)
	m.Candidate.FetchHeader = deferCalls(m.Context, func(number round.Number) { m.Headers.FetchRange(number, 1, func(int) {}) })
	m.AddComponents(m.Candidate, searcher, certification.NewCollector(m.Context, forwarder, proofs))
	proposer := certification.NewProposer(m.Context, scheduler, m.Candidate, proofs, m.Headers)
	marks := retention.NewSource(m.Context, m.Candidate.EndTerm)
	proposer.AddSource(marks)
	proposer.AddSource(committees)
	proposer.AddSource(m.Tokens)
	m.Tokens.OnSectionChanged = func() { m.Defer(proposer.CheckSources) }
	proposer.AddSource(indexer)
	proposer.AddSource(m.Candidate)
	proposer.SelectIndex, indexer.EndTerm = indexer.SelectInherited, m.Candidate.EndTerm
	confirmer := certification.NewConfirmer(m.Context, proposer, func() certification.Recounter { return m.Sealing }) // That is created later.
	m.AddComponents(proposer, confirmer, marks, indexer)
}
