package protocol

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/certification"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/indexing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// addTermComponents adds the components that elect a publisher and certify its rounds.
func (m *Machine) addTermComponents(scheduler *upload.Scheduler, chain indexing.Source, indexer *indexing.Indexer) {
	var voter *election.Voter
	if !m.Config.IsPublisher {
		voter = election.NewVoter(m.Context, m.Discovery)
		m.Receipts.HasGrantedSeat = voter.HasSeat
		voter.AddCondition(m.Retention)
	}
	proofs := certification.NewProofRetainer(m.Context, m.Discovery)
	retainer := certification.NewCertificateRetainer(m.Context, proofs)
	requestProof := deferCalls(m.Context, proofs.RequestNewerProof)
	m.Retention.RequestProof, m.Receipts.RequestProof = requestProof, requestProof
	m.Headers.SeekCertificate = deferCalls(m.Context, retainer.SeekUnproven)
	m.Backfill.SeekCertificate = deferCalls(m.Context, retainer.SeekOldCertificate)
	retainer.IsAwaitedByBackfill = m.Backfill.IsCertificateAwaited
	m.Backfill.IsSeekingEvidence = func() bool { return retainer.IsBackfilling() || m.Sealing.IsBackfilling() }
	committees := certification.NewCommitteeRecorder(m.Context, m.Headers, voter)
	forwarder := certification.NewForwarder(m.Context, scheduler)
	m.Evidence = certification.NewServer(m.Context, scheduler, retainer, proofs, committees, voter)
	m.Evidence.GetLeasedTerm = func() round.Term { return m.Candidate.GetLeasedTerm() } // The candidate is created later.
	m.AddComponents(forwarder, retainer, proofs, committees, m.Evidence)
	if m.Config.IsPublisher {
		m.addPublisherComponents(scheduler, forwarder, proofs, committees, indexer)
		m.AddComponents(election.NewReportRelay(m.Context, scheduler, m.Candidate))
		return
	}
	replica := tokens.NewReplica(m.Context, voter)
	voter.RequestProof = requestProof
	voter.AddCondition(replica)
	spans := indexing.NewChecker(m.Context, chain, voter)
	spans.RequestProof = requestProof
	voter.AddCondition(spans)
	m.AddComponents(replica, spans, voter, certification.NewSigner(m.Context, voter, m.Discovery))
	if !m.Config.IsDirectorySupplied {
		m.AddComponents(discovery.NewReserver(m.Discovery, voter))
	}
	m.AddComponents(certification.NewVoterCatchUp(m.Context, voter, proofs))
}
