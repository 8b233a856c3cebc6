package certification

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// maxMigrationSearches keeps the requests to one peer below maxQueuedRequests.
const maxMigrationSearches = 64

// certificateSearch asks every node that may have it for the certificate of an inherited round.
type certificateSearch struct {
	round     *inheritedRound
	requestID uint64
	// askedOn holds the connection on which each source has an unanswered request or gave its final reply.
	askedOn map[identity.NodeID]*core.Peer
	// hasReplied holds the sources that have sent a certificate, or stated that they have none.
	hasReplied map[identity.NodeID]bool
	// silent holds the awaited sources that had not replied at the last check.
	silent []identity.NodeID
	// jobCount counts the copies that are being verified.
	jobCount int
}

func (m *migration) startSearches() {
	m.searchesStartedAt = m.context.Now
	for index := range m.rounds {
		if inherited := &m.rounds[index]; inherited.hasRows && !inherited.isCertified {
			m.searches = append(m.searches, &certificateSearch{
				round: inherited, requestID: m.context.AllocateID(),
				askedOn: map[identity.NodeID]*core.Peer{}, hasReplied: map[identity.NodeID]bool{},
			})
		}
	}
	if len(m.searches) == 0 {
		m.onFinished(m.buildContents())
	}
	m.advanceSearches()
}

func (m *migration) advanceSearches() {
	if m == nil || len(m.searches) == 0 {
		return
	}
	activeCount := min(len(m.searches), maxMigrationSearches)
	remaining := slices.DeleteFunc(m.searches[:activeCount], m.advanceSearch)
	if len(remaining) < activeCount {
		m.candidate.RecordProgress()
	}
	m.searches = append(remaining, m.searches[activeCount:]...)
	m.candidate.AwaitHolders(m.describeWait())
	if len(m.searches) == 0 {
		m.onFinished(m.buildContents())
	}
}

// advanceSearch asks the sources that have not replied, and reports whether the search has ended. A round that
// it gives up is never listed again, and release 0.3.0 may have acknowledged it with one copy of its certificate
// beside the publisher's. So only the operator can end the wait for a source.
func (m *migration) advanceSearch(search *certificateSearch) bool {
	if search.silent = nil; search.round.isCertified || search.jobCount > 0 {
		return search.round.isCertified
	}
	context, id := m.context, search.round.ID
	sources, _ := certificate.ListSources(context.Directory, id.Number, context.Random.Shuffle)
	for _, source := range sources {
		if search.hasReplied[source.NodeID] || source.NodeID == context.Config.NodeID || m.candidate.IsHolderAbandoned(source.NodeID) {
			continue
		}
		search.silent = append(search.silent, source.NodeID)
		switch peer := context.Peers.Get(source.NodeID); {
		case peer == nil && context.Peers.HasDialCapacity():
			context.Peers.Connect(source)
		case peer != nil && peer != search.askedOn[peer.ID]:
			search.askedOn[peer.ID] = peer
			context.Send(peer.ID, &wire.CertificateRequest{RequestId: search.requestID, Round: id.Number, HeaderHash: id.Hash[:]})
		}
	}
	if len(search.silent) > 0 && m.isConnected() { // A standby would wait for the same nodes.
		m.candidate.RecordProgress()
	}
	return len(search.silent) == 0
}

// describeWait returns the rounds without a certificate and the nodes that are awaited, once those are overdue.
func (m *migration) describeWait() (rounds []round.Number, silent []identity.NodeID) {
	if m == nil || m.context.Now-m.searchesStartedAt < requestTimeout {
		return nil, nil
	}
	for _, search := range slices.Backward(m.searches) {
		rounds, silent = append(rounds, search.round.Number), append(silent, search.silent...)
	}
	slices.SortFunc(silent, identity.NodeID.Compare)
	return rounds, slices.Compact(silent)
}

func (m *migration) listProblems() []health.Problem {
	rounds, silent := m.describeWait()
	if len(silent) == 0 {
		return nil
	}
	// A running source cannot deny a certificate while most others are down, so those are the ones to start.
	isConnected := func(id identity.NodeID) bool { return m.context.Peers.Get(id) != nil }
	if down := slices.DeleteFunc(slices.Clone(silent), isConnected); len(down) > 0 {
		silent = down
	}
	return []health.Problem{health.NewStall(silent,
		"the first checkpoint waits for %d nodes that may have the only certificates of %d rounds, from round %d on", len(silent), len(rounds), rounds[0],
	).WithRemedy("Start those nodes with their disks. To give the rounds up, run 'colonnade network launch'.")}
}

func (m *migration) handleReply(peer identity.NodeID, reply *wire.CertificateReply) {
	if m == nil {
		return
	}
	index := slices.IndexFunc(m.searches,
		func(search *certificateSearch) bool { return search.requestID == reply.RequestId })
	if index < 0 || m.searches[index].askedOn[peer] == nil || m.searches[index].hasReplied[peer] {
		return
	}
	search, file := m.searches[index], m.context.Config.Network
	if len(reply.Certificate) == 0 && !reply.IsAbsent { // The source has failed to read its store, or still backfills.
		delete(search.askedOn, peer)
		return
	}
	search.hasReplied[peer] = true
	if len(reply.Certificate) == 0 || search.round.isCertified {
		return
	}
	var found *certificate.Certificate
	search.jobCount++
	m.context.StartTask(core.QueueRead, func(core.Resources) (err error) {
		found, err = certificate.Verify(file, reply.Certificate)
		return err
	}, func(err error) {
		search.jobCount--
		if err == nil && found.Header.ID == search.round.ID && !search.round.isCertified {
			search.round.isCertified = true
			commitCertificate(m.context, core.QueueCommit, found.Header, reply.Certificate, nil)
		}
	})
}
