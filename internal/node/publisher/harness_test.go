package publisher_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/indexing"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	interval   = 12 * time.Second
	maxRows    = 2
	roundBytes = maxRows * round.RowPayloadBytes
	// giveUpDelay exceeds the submitters' timeout, so that they retry while a round is stalled.
	giveUpRoundCount = 32
	giveUpDelay      = giveUpRoundCount * interval
	// never is a certificate delay that no test outlasts.
	never = 1000 * time.Hour
)

var (
	generateContent = commitmenttest.GeneratePayload
	testKey         = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testParameters  = round.Parameters{
		NetworkID: round.Hash{1}, PublisherKey: testKey.Public().(ed25519.PublicKey),
		MaxRows: maxRows, StripeRows: 1, Interval: interval, RetentionRounds: 1000,
	}
)

// network grants terms, and records what publishers release as the members would
// see it. Tests run in a synctest bubble, so their time is virtual.
type network struct {
	t                 testing.TB
	discardsPayloads  bool
	isPruningDisabled bool
	// giveUpDelay, if not 0, replaces the constant.
	giveUpDelay time.Duration

	mutex                  sync.Mutex
	term                   round.Term
	headers                []*round.Header
	payloads               [][]byte
	releaseTimes           []time.Time
	isCertified, isReduced map[round.ID]bool
	firstRequiredRounds    map[round.ID]round.Number
	committed              checkpoint.Contents
	computeDelay           func(*round.Header) time.Duration
	// unreadable holds the numbers of the rounds whose payload no member supplies.
	unreadable sync.Map
	// lostHeader is 0, or the number of a round whose header no member supplies.
	lostHeader round.Number
	readCount  atomic.Int64
}

// getCertificateDelay returns the time from the release of header to its certificate.
func (n *network) getCertificateDelay(header *round.Header) time.Duration {
	n.mutex.Lock()
	computeDelay := n.computeDelay
	n.mutex.Unlock()
	return computeDelay(header)
}

// setCertificateDelay may be called while a machine is running.
func (n *network) setCertificateDelay(computeDelay func(*round.Header) time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.computeDelay = computeDelay
}

// certifyRound returns the notices for a certificate. As in package certification, a round
// is given up once a later one that is certified has waited giveUpDelay.
func (n *network) certifyRound(certified core.RoundCertified) []core.Event {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if certified.Header.Term != n.term {
		return nil
	}
	n.isCertified[certified.Header.ID], n.isReduced[certified.Header.ID] = true, certified.IsDurabilityReduced
	notices, isStalled := []core.Event{certified}, false
	for _, header := range n.headers[n.committed.Round.Number:] {
		first := n.firstRequiredRounds[header.ID]
		if !n.isCertified[header.ID] || header.Term != n.term || first > 0 && !n.committed.CountsRange(first, header.Number-1) {
			isStalled = header.Term == n.term
			continue
		}
		if isStalled && time.Since(header.ReleasedAt) < cmp.Or(n.giveUpDelay, giveUpDelay) {
			break
		}
		n.committed.Durability = n.committed.Durability.AddRound(n.committed.Round.Number, header.Number, header.RowCount() > 0, n.isReduced[header.ID])
		n.committed, isStalled = n.committed.AddRound(header.ID), false
		notices = append(notices[:1], core.CheckpointCommitted{Checkpoint: &checkpoint.Checkpoint{Contents: n.committed}})
	}
	return notices
}

func (n *network) getCheckpoint() *checkpoint.Checkpoint {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return &checkpoint.Checkpoint{Contents: n.committed}
}

// source is one machine's publishing.Source of a network.
type source struct {
	*network
	machine *core.Context
}

const readTime = time.Millisecond

func (s source) GetFloorRound() round.Number {
	if s.isPruningDisabled {
		return 1
	}
	newest := uint64(len(s.listHeaders()))
	return newest - min(newest, s.machine.Config.RetentionRounds) + 1
}

func (s source) ReadHeaders(id round.ID, first round.Number, onFinished func([]*round.Header)) {
	if s.lostHeader <= id.Number {
		first = max(first, s.lostHeader+1)
	}
	s.machine.After(readTime, func() { onFinished(s.listHeaders()[first-1 : id.Number]) })
}

func (s source) ReadPayload(header *round.Header, extent round.Extent, onFinished func([]byte, error)) {
	s.readCount.Add(1)
	if _, isUnreadable := s.unreadable.Load(header.Number); isUnreadable || header.Number < s.GetFloorRound() {
		s.machine.After(readTime, func() { onFinished(nil, errors.New("no member has it")) })
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	payload := s.payloads[header.Number-1][extent.Offset:extent.End()]
	s.machine.After(readTime, func() { onFinished(payload, nil) })
}

func (n *network) grantTerm() core.TermStarted {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.term.Counter++
	n.committed.Term = n.term
	grant := core.TermStarted{Term: n.term, Checkpoint: &checkpoint.Checkpoint{Contents: n.committed}}
	if len(n.headers) > 0 {
		grant.Parent = n.headers[len(n.headers)-1]
	}
	return grant
}

// recordRelease checks that the rounds form one chain without a second header.
func (n *network) recordRelease(released core.RoundReleased) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	header, columns := released.Header, released.Columns
	n.firstRequiredRounds[header.ID] = released.FirstRequiredRound
	assert.Equal(n.t, n.term, header.Term)
	assert.Len(n.t, n.headers, int(header.Number-1), "gap before round %d, or a second header", header.Number)
	if len(n.headers) > 0 {
		assert.Equal(n.t, n.headers[len(n.headers)-1].Hash, header.ParentHash)
	}
	var payload []byte
	for row := 0; row < header.RowCount() && !n.discardsPayloads; row++ {
		for _, column := range columns[:round.DataColumnCount] {
			cell, _ := column.Chunk().GetCell(row)
			payload = round.AppendPayload(payload, cell)
		}
	}
	n.headers, n.payloads, n.releaseTimes = append(n.headers, header), append(n.payloads, payload), append(n.releaseTimes, time.Now())
}

func (n *network) listHeaders() []*round.Header {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.headers
}

func (n *network) listRowCounts() (rowCounts []int) {
	for _, header := range n.listHeaders() {
		rowCounts = append(rowCounts, header.RowCount())
	}
	return rowCounts
}

// listReferences returns the references that the rounds' indexes hold for a namespace.
func (n *network) listReferences(namespace string) []round.Reference {
	return n.listEntries(namespace, func(_, _ round.Number) bool { return true })
}

func (n *network) listEntries(namespace string, isListed func(first, last round.Number) bool) []round.Reference {
	var references []round.Reference
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index, header := range n.headers {
		entries, err := header.DecodeIndex(n.payloads[index][header.DataBytes:][:header.IndexBytes])
		require.NoError(n.t, err)
		for _, entry := range entries {
			if entry.Namespace == namespace && isListed(entry.Reference.Round.Number, header.Number) {
				references = append(references, entry.Reference)
			}
		}
	}
	return references
}

// listCounted returns the default namespace's references that the committed checkpoint counts.
func (n *network) listCounted() []round.Reference {
	return n.listEntries(round.DefaultNamespace, n.getCheckpoint().CountsRange)
}

// requireFetchable checks that reference names expected in the released rounds.
func (n *network) requireFetchable(reference round.Reference, expected []byte) {
	n.t.Helper()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	first := n.headers[reference.Round.Number-1]
	require.Equal(n.t, first.ID, reference.Round)
	require.Equal(n.t, round.Hash(sha256.Sum256(expected)), reference.Digest)
	var content []byte
	for index := first.Number - 1; int64(len(content)) < reference.Length; index++ {
		require.Equal(n.t, first.Term, n.headers[index].Term)
		extent, err := reference.Locate(n.headers[index], int64(len(content)))
		require.NoError(n.t, err)
		content = append(content, n.payloads[index][extent.Offset:extent.End()]...)
	}
	require.True(n.t, bytes.Equal(expected, content))
}

// host is a disk on which a spool and a machine that has only the publishing
// component can be started repeatedly.
type host struct {
	*publisher.Publisher
	network    *network
	fileSystem *faultfs.FS
	directory  string
	config     core.Config
	initial    core.InitialState
	codec      commitment.Codec
	options    publisher.Options
	tokens     tokenSource
	// onRelease, if not nil, runs on the event loop.
	onRelease func(*round.Header)
	// jobDelay precedes each job of the machine.
	jobDelay time.Duration

	disk *store.Disk
	// kill stops the machine without waiting, and stop also closes the store.
	kill, stop func()
}

func newHost(t testing.TB, shared *network) *host {
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	h := &host{network: shared, fileSystem: faultfs.New(), directory: t.TempDir(), codec: codec, kill: func() {}, stop: func() {}}
	h.config = core.Config{Parameters: testParameters, IsPublisher: true, PublisherPrivateKey: testKey, CoreCount: 4}
	h.initial.Directory = membership.NewDirectory(nil)
	h.options = publisher.Options{
		FS: h.fileSystem, Directory: filepath.Join(h.directory, "queue"), ProofBytes: codec.ProofBytes(), Now: time.Now,
	}
	t.Cleanup(func() { h.stop() })
	return h
}

// openPublisher starts a machine, which then waits for a term.
func (h *host) openPublisher() (err error) {
	h.stop()
	disk, err := store.Open(h.fileSystem, filepath.Join(h.directory, "store"), store.Options{NetworkID: testParameters.NetworkID})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	running, inbox := new(sync.WaitGroup), make(chan core.Event)
	h.disk, h.kill, h.stop = disk, cancel, sync.OnceFunc(func() {
		cancel()
		running.Wait()
		_ = disk.Close() // It fails after a power loss.
	})
	post := func(event core.Event) {
		select {
		case inbox <- event:
		case <-ctx.Done():
		}
	}
	h.config.Network = new(*cmp.Or(h.config.Network, &networkfile.File{}))
	h.config.Network.Parameters = h.config.Parameters
	h.options.Store, h.options.Parameters = disk, h.config.Parameters
	h.options.Inject = func(_ context.Context, event core.Event) error {
		post(event)
		return nil
	}
	opened, err := publisher.Open(h.options)
	if err == nil {
		h.Publisher = opened
		running.Go(func() { h.runMachine(ctx, inbox, post, running) })
		running.Go(func() { assert.NoError(h.network.t, opened.Run(ctx)) })
	}
	return err
}

func (h *host) runMachine(ctx context.Context, inbox <-chan core.Event, post func(core.Event), running *sync.WaitGroup) {
	machine, origin := core.NewContext(&h.config, h.initial), time.Now()
	component := publishing.NewPublisher(machine, source{h.network, machine}, &h.tokens, indexing.NewIndexer(machine, nil))
	machine.AddComponents(component)
	resources := core.Resources{Store: h.disk, Codec: h.codec}
	for event := core.Event(core.Started{}); ctx.Err() == nil; {
		if call, isCall := event.(machineCall); isCall {
			machine.After(0, func() { call.function(machine, component) })
		}
		for _, action := range machine.Step(core.Clock{Now: time.Since(origin), Wall: h.options.Now()}, event) {
			notice, _ := action.(core.Notice)
			if job, ok := action.(core.RunJob); ok {
				running.Go(func() {
					time.Sleep(h.jobDelay)
					job.Job.Run(resources)
					post(core.JobFinished{ID: job.ID})
				})
			} else if released, ok := notice.Event.(core.RoundReleased); ok {
				h.network.recordRelease(released)
				if h.onRelease != nil {
					h.onRelease(released.Header)
				}
				time.AfterFunc(h.network.getCertificateDelay(released.Header), func() {
					post(h.newCertification(core.RoundCertified{Header: released.Header}))
				})
			} else if committed, ok := notice.Event.(core.CheckpointCommitted); ok {
				h.SetCommittedRound(committed.Checkpoint.Round.Number)
			}
		}
		deadline, ok := machine.GetDeadline()
		if !ok {
			deadline = never
		}
		select {
		case event = <-inbox:
		case <-time.After(deadline - time.Since(origin)):
			event = core.TimerExpired{}
		case <-ctx.Done():
		}
	}
}

// machineCall is an event that runs a function on the event loop.
type machineCall struct {
	core.EventMarker
	function func(*core.Context, *publishing.Publisher)
}

// newCertification returns the event that certifies a round, and commits what that completes.
func (h *host) newCertification(certified core.RoundCertified) core.Event {
	return machineCall{function: func(machine *core.Context, _ *publishing.Publisher) {
		for _, notice := range h.network.certifyRound(certified) {
			machine.Notify(notice)
		}
	}}
}

func (h *host) inspectMachine(function func(*core.Context, *publishing.Publisher)) {
	h.injectEvent(machineCall{function: function})
	synctest.Wait()
}

func (h *host) injectEvent(event core.Event) {
	require.NoError(h.network.t, h.options.Inject(context.Background(), event))
}

func (h *host) startTerm() { h.injectEvent(h.network.grantTerm()) }

func (h *host) endTerm() { h.injectEvent(core.TermEnded{Term: h.network.term}) }

func (h *host) startPublisher() {
	require.NoError(h.network.t, h.openPublisher())
	h.startTerm()
	synctest.Wait()
}

type result struct {
	publishing.Acknowledgement
	err error
}

// startRequest returns once content is queued or refused.
func (h *host) startRequest(ctx context.Context, request publisher.Request, content []byte) <-chan result {
	finished, target := make(chan result, 1), h.Publisher
	go func() {
		acknowledgement, err := target.Submit(ctx, request, bytes.NewReader(content))
		finished <- result{acknowledgement, err}
	}()
	synctest.Wait()
	return finished
}

// getContentKey returns the key of a client that repeats equal bytes only as a retry.
func getContentKey(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// startSubmission uses getContentKey.
func (h *host) startSubmission(content []byte) <-chan result {
	return h.startCustomerSubmission("", content)
}

func (h *host) startCustomerSubmission(namespace string, content []byte) <-chan result {
	return h.startRequest(context.Background(), publisher.Request{Namespace: namespace, IdempotencyKey: getContentKey(content)}, content)
}

func (h *host) startKeyedSubmission(key string, content []byte) <-chan result {
	return h.startRequest(context.Background(), publisher.Request{IdempotencyKey: key}, content)
}

func (h *host) requirePublished(finished <-chan result, content []byte) round.Reference {
	h.network.t.Helper()
	outcome := <-finished
	require.NoError(h.network.t, outcome.err)
	h.network.requireFetchable(outcome.Reference, content)
	return outcome.Reference
}

// runOnHost runs test in virtual time, with a publisher that is not started.
func runOnHost(t *testing.T, test func(t *testing.T, h *host)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, newHost(t, &network{
			t: t, isCertified: map[round.ID]bool{}, isReduced: map[round.ID]bool{}, firstRequiredRounds: map[round.ID]round.Number{},
			committed:    checkpoint.Contents{FirstRound: 1, FirstSealedRound: 1},
			computeDelay: func(*round.Header) time.Duration { return 800 * time.Millisecond },
		}))
	})
}
