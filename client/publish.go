package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/cobalt-relay/colonnade/internal/base/httpreply"
	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/net/failover"
	"github.com/cobalt-relay/colonnade/internal/net/tcp"
)

const maxReplyBytes = 64 << 10

// ErrReducedDurability reports data that was published with Publication.IsDurabilityReduced.
// Repeating the call publishes it again, and succeeds once enough ordinary members are up.
var ErrReducedDurability = errors.New("reduced durability: too few ordinary members hold the data, so it depends on the full-custody nodes")

// ErrOtherBytesStored reports that Publisher.Verifier found other bytes under the reference, or no entry for it.
var ErrOtherBytesStored = errors.New("the network does not have the submitted bytes under the publisher's reference")

// errSource wraps an error of the caller's reader, and errKeyStore one of SubmitOptions.KeyDirectory.
var errSource, errKeyStore = errors.New("read data"), errors.New("keep the idempotency key")

// isLocalFailure reports whether err would recur with any publisher and any connection.
func isLocalFailure(err error) bool {
	return errors.Is(err, errSource) || errors.Is(err, errKeyStore) || errors.Is(err, httpreply.ErrRedirected)
}

// Publisher is the HTTP API of a network's publisher.
type Publisher struct {
	// URL is the API's base URL, such as "http://127.0.0.1:8080".
	URL string
	// StandbyURLs are those of the network's other publishers. If there are any, data
	// goes to whichever is active, and is sent again after a failover. Data that
	// is not an io.Seeker is then first copied, above 16 MiB to a temporary file.
	StandbyURLs []string
	// FailoverTimeout is how long a call continues while no active publisher answers, or
	// with StandbyURLs, while one keeps failing. Zero means DefaultFailoverTimeout.
	FailoverTimeout time.Duration
	// Token is a customer's token, or the operator's. It selects the namespace.
	Token string
	// HTTPClient defaults to http.DefaultClient, with socket options that end a dead connection. A timeout
	// on it must allow one round interval for each round that the data fills.
	HTTPClient *http.Client
	// Verifier, if not nil, checks each acknowledgement as Client.GetCertificates does, which downloads the
	// data once. Without it, the publisher is trusted to have stored the bytes that its reference names.
	Verifier *Client
}

// SubmitOptions configure Publisher.Submit. The zero value is valid.
type SubmitOptions struct {
	// IdempotencyKey, if not empty, makes the publisher answer a call with the same
	// key and data with the first call's reference, for an hour.
	IdempotencyKey string

	// KeyDirectory, if not empty, holds the keys that calls without IdempotencyKey generate,
	// so that another process can repeat a failed call. Otherwise they are kept in memory.
	KeyDirectory string

	// OnPublished, if not nil, stores or reports the result. Until it has returned nil, the
	// call counts as failed, so a crash before that does not make the repetition a new entry.
	OnPublished func(Publication) error

	// ResubmitsIfTaken has no effect: concurrent calls with the same data are always separate.
	ResubmitsIfTaken bool
}

// submission is the state of one call of Submit or SubmitBatch.
type submission struct {
	key *callKey
	// entries is nil unless the body is a batch.
	entries []uploadSummary
	// lastUpload is the last complete upload, so that a later attempt sends the same bytes of a growing file.
	lastUpload uploadSummary
}

// Publication is the acknowledgement of data whose rounds are all certified and committed.
type Publication struct {
	Reference Reference `json:"reference"`
	// IsDurabilityReduced is set if too few ordinary members hold the data for it to
	// survive the loss of the publisher and all full-custody nodes.
	IsDurabilityReduced bool `json:"is_durability_reduced"`
	// IsRepetition is set if the call has taken the idempotency key of a failed one
	// with the same token and data. The two calls then have one entry together.
	IsRepetition bool `json:"-"`
}

// APIError is a refusal by the publisher.
type APIError struct {
	// StatusCode is 503 if the same call can be repeated later.
	StatusCode int `json:"-"`
	// Code is, for example, "unauthorized", "too_large", "queue_full" or "not_certified".
	Code    string `json:"error"`
	Message string `json:"message"`
}

func (e *APIError) Error() string {
	return fmt.Sprintf("publisher replied %d %s: %s", e.StatusCode, e.Code, e.Message)
}

// Publish is Submit with default options, and returns only the reference. If durability
// is reduced, it returns the reference with ErrReducedDurability.
func (p Publisher) Publish(ctx context.Context, data io.Reader) (Reference, error) {
	published, err := p.Submit(ctx, data, SubmitOptions{})
	if err == nil && published.IsDurabilityReduced {
		err = ErrReducedDurability
	}
	return published.Reference, err
}

// Submit streams data to the publisher, and returns once a committed checkpoint counts all
// its rounds. After an error the data may still be published. Repeating the call with the same
// token and data within an hour then returns that copy's reference, because it sends the same
// idempotency key. Every other call is a new entry. To recognize a repetition, Submit reads data twice
// while the key of a failed call is kept, and first copies it unless it can seek, above 16 MiB to a temporary file.
//
// Submit waits for a running data.Read, so the caller may rewind data as soon as it returns. If data
// cannot seek, Submit waits for at most a second, and discards what that Read returns.
func (p Publisher) Submit(ctx context.Context, data io.Reader, options SubmitOptions) (Publication, error) {
	convert := func(published BatchPublication) Publication {
		return Publication{Reference: published.References[0], IsDurabilityReduced: published.IsDurabilityReduced, IsRepetition: published.IsRepetition}
	}
	published, err := p.runSubmission(ctx, data, &submission{}, options, func(published BatchPublication) error {
		if options.OnPublished == nil {
			return nil
		}
		return options.OnPublished(convert(published))
	})
	if err != nil {
		return Publication{}, err
	}
	return convert(published), nil
}

// runSubmission sends data with the key that options select. onPublished, which may be nil, replaces options.OnPublished.
func (p Publisher) runSubmission(ctx context.Context, data io.Reader, call *submission, options SubmitOptions, onPublished func(BatchPublication) error) (_ BatchPublication, err error) {
	if !httpguts.ValidHeaderFieldValue(options.IdempotencyKey) {
		return BatchPublication{}, fmt.Errorf("the idempotency key %.80q has a control character", options.IdempotencyKey)
	}
	if err := textfile.CheckToken(strings.TrimSpace(p.Token)); err != nil {
		return BatchPublication{}, err
	}
	if call.key, err = newCallKey(strings.TrimSpace(p.Token), options); err != nil {
		return BatchPublication{}, err
	}
	published, err := p.submitData(ctx, data, call)
	published.IsRepetition = call.key.isTaken
	if err == nil && p.Verifier != nil {
		err = p.verifyReferences(ctx, published.References)
	}
	if err == nil && onPublished != nil {
		err = onPublished(published)
	}
	isKeyUnusable := errors.Is(err, ErrOtherBytesStored) || hasRefusalCode(err, "idempotency_key_reused")
	if err = cmp.Or(err, call.key.finishCall(err != nil && !isKeyUnusable)); err != nil {
		return BatchPublication{}, err
	}
	return published, nil
}

func (p Publisher) verifyReference(ctx context.Context, reference Reference) error {
	switch _, err := p.Verifier.source.ReadCheckedBundle(ctx, reference.value); {
	case errors.Is(err, ErrUnknown):
		return fmt.Errorf("%w: %w", ErrOtherBytesStored, err)
	case err != nil:
		return fmt.Errorf("the publisher has acknowledged the data in round %d, but it could not be verified: %w", reference.Round(), err)
	}
	return nil
}

func (p Publisher) submitData(ctx context.Context, data io.Reader, call *submission) (BatchPublication, error) {
	mayRepeat, err := call.key.mayRepeatFailedCall(ctx)
	if err != nil {
		return BatchPublication{}, err
	}
	if _, _, isSeekable := getPosition(data); !isSeekable && len(p.StandbyURLs) == 0 {
		if !mayRepeat {
			return p.submitStream(ctx, data, call)
		}
		if err := p.checkAdmission(ctx); err != nil {
			return BatchPublication{}, err
		}
	}
	source, start, release, err := makeSeekable(ctx, data)
	if err != nil {
		return BatchPublication{}, err
	}
	defer release()
	if mayRepeat {
		if _, err = source.Seek(start, io.SeekStart); err == nil {
			call.lastUpload, err = call.key.takeReleased(ctx, source)
		}
		if err != nil {
			return BatchPublication{}, err
		}
	}
	return p.submitFrom(ctx, source, start, call)
}

// checkAdmission sends an empty submission, which is never published, so that an idle stream hides no refusal.
func (p Publisher) checkAdmission(ctx context.Context) error {
	_, err := p.postData(ctx, p.URL, strings.NewReader(""), &submission{key: &callKey{}})
	if hasRefusalCode(err, "bad_request") {
		return nil
	}
	return err
}

// submitFrom submits the bytes of source from position start on.
func (p Publisher) submitFrom(ctx context.Context, source io.ReadSeeker, start int64, call *submission) (published BatchPublication, _ error) {
	err := p.runAttempts(ctx, func(ctx context.Context, url string) (err error) {
		if _, err := source.Seek(start, io.SeekStart); err != nil {
			return fmt.Errorf("%w: %w", errSource, err)
		}
		published, err = p.postData(ctx, url, source, call)
		return err
	})
	return published, err
}

// submitStream starts the upload at once, so that an idle source hides no refusal.
func (p Publisher) submitStream(ctx context.Context, source io.Reader, call *submission) (published BatchPublication, _ error) {
	stream := &recordedStream{source: source}
	defer stream.deleteCopy()
	err := p.runAttempts(ctx, func(ctx context.Context, url string) (err error) {
		published, err = p.postData(ctx, url, stream.newReader(), call)
		return err
	})
	return published, err
}

// runAttempts calls attempt for the active publisher, and again if that may help.
func (p Publisher) runAttempts(ctx context.Context, attempt failover.Attempt) error {
	if len(p.StandbyURLs) > 0 {
		return p.getPublishers().Submit(ctx, attempt)
	}
	err := attempt(ctx, p.URL)
	// The reply is lost with a connection that the publisher's kernel or the path has dropped. The same key gets it again.
	if !p.shouldResend(ctx, err) {
		return err
	}
	if retryError := attempt(ctx, p.URL); retryError == nil || getRefusal(retryError) != nil {
		return retryError
	}
	return cmp.Or(ctx.Err(), err)
}

// shouldResend reports whether err is a reset, or another failure of an established connection while the publisher answers on a new one.
func (p Publisher) shouldResend(ctx context.Context, err error) bool {
	if isLocalFailure(err) {
		return false
	}
	// net/http has several errors, some of them private, for a connection that the other side has closed.
	transportError, isTransportError := errors.AsType[*url.Error](err)
	isBroken := isTransportError && !transportError.Timeout() || errors.Is(err, io.ErrUnexpectedEOF)
	if failure, isSocketError := errors.AsType[*net.OpError](err); isSocketError {
		isBroken = failure.Op != "dial"
	}
	return isConnectionReset(err) || isBroken && ctx.Err() == nil && !p.isSilent(ctx, p.URL)
}

// isConnectionReset includes the errors of a write that follows the reset, or the transport's closing of the socket.
func isConnectionReset(err error) bool {
	return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, net.ErrClosed)
}

func (p Publisher) postData(ctx context.Context, url string, data io.Reader, call *submission) (BatchPublication, error) {
	body := newHashingReader(ctx, data)
	body.onComplete = call.key.keepFor
	defer func() {
		body.detachSource()
		if body.isComplete() {
			call.lastUpload.length, call.lastUpload.digest = body.getSummary()
		}
	}()
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	progress := &failover.Progress{CountBytes: body.length.Load}
	watcher.Go(func() {
		cancel(progress.WaitForSilence(ctx, cmp.Or(p.FailoverTimeout, DefaultFailoverTimeout), func() bool { return p.isSilent(ctx, url) }))
	})
	if p.HTTPClient == nil {
		watcher.Go(func() { p.watchReceiveWindow(ctx, &progress.Socket) })
	}
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { progress.Socket.Store(tcp.GetSocket(info.Conn)) }}
	path, contentType := "/v1/data", "application/octet-stream"
	if call.entries != nil {
		path, contentType = "/v1/batches", "application/x-ndjson"
	}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodPost, strings.TrimSuffix(url, "/")+path, body)
	if err == nil {
		request.ContentLength, err = body.fixLength(call.lastUpload)
	}
	if err != nil {
		return BatchPublication{}, err
	}
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("Expect", "100-continue") // A wrong token is refused before the upload.
	request.Header.Set("Idempotency-Key", call.key.text)
	var reply submissionReply
	if err := p.sendRequest(request, &reply, maxReplyBytes+int64(len(call.entries))*maxReplyBytesPerEntry); err != nil {
		if cause := context.Cause(ctx); errors.Is(cause, ErrNoActivePublisher) {
			err = cause
		}
		return BatchPublication{}, err
	}
	if call.entries != nil {
		return reply.checkEntries(call.entries)
	}
	length, digest := body.getSummary()
	reply.Entries = []Publication{reply.Publication}
	return reply.checkEntries([]uploadSummary{{length, digest}})
}

// sendRequest adds the token, and decodes the reply into reply, or returns it as an *APIError.
func (p Publisher) sendRequest(request *http.Request, reply any, maxBytes int64) error {
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(p.Token))
	if p.HTTPClient == nil {
		request = request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{GotConn: p.setConnectionTimeout}))
	}
	httpClient := *cmp.Or(p.HTTPClient, http.DefaultClient)
	if httpClient.CheckRedirect == nil {
		httpClient.CheckRedirect = httpreply.CheckRedirect
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	response.Request = cmp.Or(response.Request, request) // A caller's RoundTripper need not set it.
	refusal, err := httpreply.Decode(response, maxBytes, reply)
	if err != nil && response.StatusCode == http.StatusRequestEntityTooLarge {
		refusal = &httpreply.Refusal{StatusCode: response.StatusCode, Code: "too_large", Message: err.Error()}
	}
	if refusal != nil {
		return (*APIError)(refusal)
	}
	return err
}
