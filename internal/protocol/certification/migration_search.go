package certification

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/certificate"
	"github.com/cobalt-relay/colonnade/internal/health"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// maxMigrationSearches keeps the requests to one peer below maxQueuedRequests.
const maxMigrationSearches = 64

// silentSourceTimeout is how long the searches wait for a silent minority of the sources. A round that
// they give up is never listed again, but no data is published until they end, and a large network
// always has members that are down. It outlasts a restart during the upgrade.
const silentSourceTimeout = time.Minute

// certificateSearch asks every node that may have it for the certificate of an inherited round.
type certificateSearch struct {
	round     *inheritedRound
	requestID uint64
	// askedOn holds the connection on which each source was asked. askedAt is when
	// the last source was first asked.
	askedOn    map[identity.NodeID]*core.Peer
	askedAt    time.Duration
	hasReplied map[identity.NodeID]bool
	// silent holds the sources that had not replied at the last check.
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
	if len(m.searches) == 0 {
		m.onFinished(m.buildContents())
	}
}

// advanceSearch asks the sources that have not replied, and reports whether the search
// has ended. Silent sources are awaited for silentSourceTimeout, and until most of the
// connected ones, half of all, and the round's publisher have replied.
func (m *migration) advanceSearch(search *certificateSearch) bool {
	if search.round.isCertified || search.jobCount > 0 {
		return search.round.isCertified
	}
	context, id := m.context, search.round.ID
	sources, _ := certificate.ListSources(context.Directory, id.Number, context.Random.Shuffle)
	connectedSilentCount := 0
	search.silent = nil
	for _, source := range sources {
		if search.hasReplied[source.NodeID] || source.NodeID == context.Config.NodeID {
			continue
		}
		search.silent = append(search.silent, source.NodeID)
		peer, earlier := context.Peers.Get(source.NodeID), search.askedOn[source.NodeID]
		if peer == nil {
			if context.Peers.HasDialCapacity() {
				context.Peers.Connect(source)
			}
			continue
		}
		connectedSilentCount++
		if earlier == nil {
			search.askedAt = context.Now
		}
		if peer != earlier {
			search.askedOn[peer.ID] = peer
			context.Send(peer.ID,
				&wire.CertificateRequest{RequestId: search.requestID, Round: id.Number, HeaderHash: id.Hash[:]})
		}
	}
	if len(search.silent) == 0 {
		return true
	}
	if len(search.hasReplied) < len(search.silent) || search.isPublisherSilent() || context.Now-m.searchesStartedAt < silentSourceTimeout {
		m.candidate.RecordProgress()
		return false
	}
	return context.Now-search.askedAt >= requestTimeout && len(search.hasReplied) > connectedSilentCount && m.isConnected()
}

func (s *certificateSearch) isPublisherSilent() bool {
	return slices.Contains(s.silent, s.round.publisher)
}

// listProblems describes a search whose publisher is silent, or else the one with the most silent sources.
func (m *migration) listProblems() []health.Problem {
	if m == nil || len(m.searches) == 0 || m.context.Now-m.searchesStartedAt < requestTimeout {
		return nil
	}
	if index := slices.IndexFunc(m.searches, (*certificateSearch).isPublisherSilent); index >= 0 {
		awaited := m.searches[index].round
		return []health.Problem{health.NewStall([]identity.NodeID{awaited.publisher},
			"the first checkpoint waits for the publisher of round %d, which may have its only certificate", awaited.Number,
		).WithRemedy("Start that publisher with its disk. If it is gone for good, remove it from the registry.")}
	}
	search := slices.MaxFunc(m.searches, func(a, b *certificateSearch) int { return len(a.silent) - len(b.silent) })
	return []health.Problem{health.NewStall(slices.SortedFunc(slices.Values(search.silent), identity.NodeID.Compare),
		"the first checkpoint waits for %d nodes that may have the certificate of round %d",
		len(search.silent), search.round.Number,
	).WithRemedy("Start those nodes, or remove them from the registry. After %v, answers from half of the holders suffice.",
		silentSourceTimeout)}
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
