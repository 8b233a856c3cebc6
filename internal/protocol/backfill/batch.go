package backfill

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// maxMemberTries members are asked for a batch. Each further tier of sources adds extraTries.
	maxMemberTries, extraTries = 4, 2
	// attachmentWriteDelay lets the batches of a segment share one fsync.
	attachmentWriteDelay = 200 * time.Millisecond
)

// batch obtains the seals or the certificates of some rounds of one page. It reads their headers, asks one source
// after another for what is still missing, and commits each verified reply. It delegates what the sources lack.
type batch struct {
	backfiller  *Backfiller
	kind        attachmentKind
	state       *attachmentState
	numbers     []round.Number
	budgetBytes int
	// headers are the variants whose attachments are still to be obtained.
	headers []*round.Header
	query   *fetch.Query
	// hasReply is set once a source has answered.
	hasReply bool
	// referenceCount counts the query and the unfinished commits.
	referenceCount int
}

// readHeaders compares the batch with the store, and then starts its query.
func (t *batch) readHeaders() {
	context := t.backfiller.context
	parameters := context.Config.Parameters
	var unneeded []round.Number
	t.referenceCount++
	context.RunFunction(core.QueueRead, func(resources core.Resources) {
		for _, number := range t.numbers {
			stored, _, _ := store.FindVariant(resources.Store, round.ID{Number: number})
			headerCount := len(t.headers)
			for _, variant := range stored.Variants {
				if !lacksAttachment(stored, variant, t.kind) {
					continue
				}
				header, err := resources.Store.ReadHeader(round.ID{Number: number, Hash: variant.Hash})
				if err == nil && !parameters.IsHeaderRevoked(header) && (t.kind != kindSeal || header.Term.IsSealing()) {
					t.headers = append(t.headers, header)
				}
			}
			if len(t.headers) == headerCount {
				unneeded = append(unneeded, number)
			}
		}
	}, func() {
		for _, number := range unneeded { // After a read error, core.StoreChanged has the round scanned again.
			t.state.setMissing(number, false)
		}
		if len(t.headers) == 0 {
			t.release()
			return
		}
		t.query = &fetch.Query{
			Priority: fetch.PriorityBackground, Sources: t.listSources(), ReplyBytes: t.budgetBytes,
			BuildMessage: t.buildRequest, OnReply: t.handleReply, OnFailed: t.handleFailure,
		}
		t.backfiller.engine.StartQuery(t.query)
	})
}

// listSources returns the nodes that retain the batch's attachments.
func (t *batch) listSources() fetch.Sources {
	context := t.backfiller.context
	if t.kind == kindSeal {
		return t.backfiller.listConnectedMembers()
	}
	var directory *membership.Directory
	var sources []*membership.Record
	var holderCount int
	return func(yield func([]*membership.Record, int) bool) {
		if directory != context.Directory {
			directory = context.Directory
			sources, holderCount = certificate.ListSources(directory, t.numbers[0], context.Random.Shuffle)
		}
		firstPublisher := holderCount - len(directory.ListPublishers())
		_ = yield(sources[:firstPublisher], maxMemberTries) && yield(sources[firstPublisher:holderCount], maxMemberTries+extraTries) &&
			yield(sources[holderCount:], maxMemberTries+2*extraTries)
	}
}

// listConnectedMembers returns the sources of what every member stores. The publishers come last.
func (b *Backfiller) listConnectedMembers() fetch.Sources {
	return func(yield func([]*membership.Record, int) bool) {
		var members, publishers []*membership.Record
		for _, peer := range b.context.Peers.List() {
			if peer.Record != nil && peer.Record.IsPublisher {
				publishers = append(publishers, peer.Record)
			} else if peer.Record != nil {
				members = append(members, peer.Record)
			}
		}
		_ = yield(members, maxMemberTries) && yield(publishers, maxMemberTries+extraTries)
	}
}

func (t *batch) buildRequest(requestID uint64) wire.Control {
	request := &wire.AttachmentsRequest{RequestId: requestID, AsksForCertificates: t.kind == kindCertificate}
	for _, header := range t.headers {
		request.Rounds = append(request.Rounds, header.Number)
	}
	request.Rounds = slices.Compact(request.Rounds)
	return request
}

func (t *batch) handleReply(sender identity.NodeID, messages []wire.Message) {
	b := t.backfiller
	reply, _ := messages[0].(*wire.AttachmentsReply)
	encoded := reply.GetAttachments()
	// An honest reply is larger only if the publisher has equivocated, and the search then finds the rest.
	job := &attachmentJob{file: b.context.Config.Network, kind: t.kind, encoded: encoded[:min(len(encoded), len(t.headers))]}
	b.attachments.verifier.addJob(b.context, job, func() {
		if job.err != nil {
			b.context.RejectInput(sender, job.err)
		}
		if t.query == nil { // Another source was faster.
			return
		}
		t.hasReply = true
		t.storeAttachments(job.verified)
		if len(t.headers) > 0 {
			t.query.RejectReply()
			return
		}
		t.query.Cancel()
		t.query = nil
		t.release()
	})
}

func (t *batch) storeAttachments(verified []attachment) {
	b := t.backfiller
	var written []store.Batch
	for _, next := range verified {
		index := slices.IndexFunc(t.headers, func(header *round.Header) bool { return header.ID == next.id })
		if index < 0 {
			continue
		}
		added := b.context.NewHeaderBatch(t.headers[index])
		if t.kind == kindSeal {
			added.Seal = next.encoded
		} else {
			added.Certificate, b.attachments.certificateBytes = next.encoded, len(next.encoded)
		}
		written, t.headers = append(written, added), slices.Delete(t.headers, index, index+1)
	}
	if len(written) == 0 {
		return
	}
	t.referenceCount++
	b.attachments.writer.addBatches(b.context, written, func(err error) {
		for _, added := range written {
			if number := added.Header.Number; err == nil {
				// The scan of the commit finds any further variant.
				t.state.missing.set(number, t.state.delegated.has(number))
				b.progress.addBytes(b.context, len(added.Seal)+len(added.Certificate))
			}
		}
		t.release()
	})
}

// handleFailure delegates the remaining rounds, unless no source has answered. The node may then be cut off, so it tries again later.
func (t *batch) handleFailure() {
	context := t.backfiller.context
	if t.query = nil; !t.hasReply {
		context.After(context.Config.Interval/4, t.release)
		return
	}
	seekAttachment := t.backfiller.SeekSeal
	if t.kind == kindCertificate {
		seekAttachment = t.backfiller.SeekCertificate
	}
	for _, header := range t.headers {
		t.state.delegated.set(header.Number, t.state.missing.has(header.Number))
		seekAttachment(header.ID)
	}
	t.release()
}

func (t *batch) release() {
	if t.referenceCount--; t.referenceCount > 0 {
		return
	}
	for _, number := range t.numbers {
		t.state.busy.set(number, false)
	}
	a := &t.backfiller.attachments
	a.batchCount, a.pendingBytes = a.batchCount-1, a.pendingBytes-t.budgetBytes
	t.backfiller.scheduleTasks()
}

// attachment is a verified seal or certificate.
type attachment struct {
	id      round.ID
	encoded []byte
}

// attachmentJob verifies the items of a reply, and leaves out those that fail.
type attachmentJob struct {
	file    *network.File
	kind    attachmentKind
	encoded [][]byte

	verified []attachment
	// err is that of the last item that failed.
	err error
}

func (*attachmentJob) GetQueue() core.Queue { return core.QueueRebuild }

// CountSignatures implements core.SignatureJob. Receipts make up about half of a certificate.
func (j *attachmentJob) CountSignatures() (count int) {
	for _, encoded := range j.encoded {
		count += 1 + len(encoded)/(2*certificate.ReceiptBytes)
	}
	return count
}

func (j *attachmentJob) Run(core.Resources) {
	for _, encoded := range j.encoded {
		id, err := j.verifyItem(encoded)
		if err == nil {
			j.verified = append(j.verified, attachment{id, encoded})
		} else if j.err = err; !errors.Is(err, round.ErrUnverifiable) {
			return
		}
	}
}

func (j *attachmentJob) verifyItem(encoded []byte) (round.ID, error) {
	if j.kind == kindCertificate {
		verified, err := certificate.Verify(j.file, encoded)
		if err != nil {
			return round.ID{}, err
		}
		return verified.Header.ID, nil
	}
	if len(encoded) != seal.Bytes {
		return round.ID{}, fmt.Errorf("%w: a seal has %d bytes, expected %d", seal.ErrInvalid, len(encoded), seal.Bytes)
	}
	received := (*seal.Seal)(encoded)
	return received.GetRound(), received.Verify(j.file.Parameters)
}

// attachmentVerifier gives the workers one job each, so that rebuilds and columns never queue behind many. It pauses for new rounds.
type attachmentVerifier struct {
	waiting      []func()
	runningCount int
	timer        *core.Timer
}

func (v *attachmentVerifier) addJob(context *core.Context, job *attachmentJob, onFinished func()) {
	v.waiting = append(v.waiting, func() {
		context.StartJob(job, func() {
			v.runningCount--
			v.startJobs(context)
			onFinished()
		})
	})
	v.startJobs(context)
}

func (v *attachmentVerifier) startJobs(context *core.Context) {
	for len(v.waiting) > 0 && v.runningCount < core.QueueRebuild.CountWorkers(context.Config.CoreCount) && !v.timer.IsPending() {
		if delay := context.GetIdleDelay(0); delay > 0 {
			v.timer = context.After(delay, func() { v.startJobs(context) })
			return
		}
		v.runningCount++
		v.waiting[0]()
		v.waiting[0], v.waiting = nil, v.waiting[1:]
	}
}

// attachmentWriter commits the replies of many batches together, one commit at a time.
type attachmentWriter struct {
	batches   []store.Batch
	callbacks []func(error)
	isRunning bool
}

func (w *attachmentWriter) addBatches(context *core.Context, batches []store.Batch, onFinished func(error)) {
	w.batches, w.callbacks = append(w.batches, batches...), append(w.callbacks, onFinished)
	w.scheduleCommit(context)
}

func (w *attachmentWriter) scheduleCommit(context *core.Context) {
	if w.isRunning || len(w.batches) == 0 {
		return
	}
	w.isRunning = true
	context.After(attachmentWriteDelay, func() {
		batches, callbacks := w.batches, w.callbacks
		w.batches, w.callbacks = nil, nil
		context.Commit(core.QueueBackground, batches, func(err error) {
			for _, callback := range callbacks {
				callback(err)
			}
			w.isRunning = false
			w.scheduleCommit(context)
		})
	})
}
