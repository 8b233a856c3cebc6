package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/cobalt-relay/colonnade/internal/textfile"
)

const maxReplyBytes = 64 << 10

// ErrReducedDurability reports data that was published with Publication.IsDurabilityReduced.
// Repeating the call publishes it again, and succeeds once enough ordinary members are up.
var ErrReducedDurability = errors.New("reduced durability: too few ordinary members hold the data, so it depends on the full-custody nodes")

// errSource wraps an error of the caller's reader.
var errSource = errors.New("read data")

// Publisher is the HTTP API of a network's publisher.
type Publisher struct {
	// URL is the API's base URL, such as "http://127.0.0.1:8080".
	URL string
	// StandbyURLs are those of the network's other publishers. If there are any, data
	// goes to whichever is active, and is sent again after a failover. Data that
	// is not an io.Seeker is then first copied to a temporary file.
	StandbyURLs []string
	// FailoverTimeout is how long a call continues while no active publisher answers, or
	// with StandbyURLs, while one keeps failing. Zero means DefaultFailoverTimeout.
	FailoverTimeout time.Duration
	// Token is a customer's token, or the operator's. It selects the namespace.
	Token string
	// HTTPClient defaults to http.DefaultClient, with socket options that end a dead connection. A timeout
	// on it must allow one round interval for each round that the data fills.
	HTTPClient *http.Client
}

// SubmitOptions configure Publisher.Submit. The zero value is valid.
type SubmitOptions struct {
	// IdempotencyKey, if not empty, makes the publisher answer a call with the same
	// key and data with the first call's reference, for an hour.
	IdempotencyKey string

	// ResubmitsIfTaken keeps a call without IdempotencyKey separate from concurrent ones with the same
	// data: it uploads again if the publisher takes one of those for its retry. It must not be set by
	// a server whose caller may have given up unnoticed, because that caller's retry is then published twice.
	ResubmitsIfTaken bool

	isKeyGenerated bool
	// startedAt is zero unless the call can resubmit.
	startedAt time.Time
	// lastUpload is the call's last complete upload, so that a later attempt sends the same bytes of a growing file.
	lastUpload *uploadSummary
}

// Publication is the acknowledgement of data whose rounds are all certified and committed.
type Publication struct {
	Reference Reference `json:"reference"`
	// IsDurabilityReduced is set if too few ordinary members hold the data for it to
	// survive the loss of the publisher and all full-custody nodes.
	IsDurabilityReduced bool `json:"is_durability_reduced"`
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
// its rounds. After an error the data may still be published. Repeating the call
// within an hour then returns that copy's reference, unless the publisher had sent
// a reply that was lost: options.IdempotencyKey covers that case too. Submit waits for
// a running data.Read, so the caller may rewind data as soon as it returns. If data cannot
// seek, Submit waits for at most a second, and discards what that Read returns.
func (p Publisher) Submit(ctx context.Context, data io.Reader, options SubmitOptions) (Publication, error) {
	if !httpguts.ValidHeaderFieldValue(options.IdempotencyKey) {
		return Publication{}, fmt.Errorf("the idempotency key %.80q has a control character", options.IdempotencyKey)
	}
	if err := textfile.CheckToken(strings.TrimSpace(p.Token)); err != nil {
		return Publication{}, err
	}
	if options.IdempotencyKey == "" {
		options.IdempotencyKey, options.isKeyGenerated = rand.Text(), true
	}
	options.lastUpload = &uploadSummary{}
	if _, _, isSeekable := getPosition(data); !isSeekable && len(p.StandbyURLs) == 0 {
		return p.postData(ctx, p.URL, data, options)
	}
	source, start, release, err := makeSeekable(ctx, data)
	if err != nil {
		return Publication{}, err
	}
	defer release()
	if options.isKeyGenerated && options.ResubmitsIfTaken {
		options.startedAt = time.Now()
	}
	published, err := p.submitFrom(ctx, source, start, options)
	// The request that took this call's copy was no retry of it. A key that is not marked as generated says so.
	if refusal, isRefusal := errors.AsType[*APIError](err); isRefusal && refusal.Code == "taken_by_retry" && !options.startedAt.IsZero() {
		return p.submitFrom(ctx, source, start, SubmitOptions{IdempotencyKey: rand.Text(), lastUpload: options.lastUpload})
	}
	return published, err
}

// submitFrom submits the bytes of source from position start on.
func (p Publisher) submitFrom(ctx context.Context, source io.ReadSeeker, start int64, options SubmitOptions) (Publication, error) {
	if len(p.StandbyURLs) > 0 {
		return p.submitWithFailover(ctx, source, start, options)
	}
	postSource := func() (Publication, error) {
		if _, err := source.Seek(start, io.SeekStart); err != nil {
			return Publication{}, err
		}
		return p.postData(ctx, p.URL, source, options)
	}
	published, err := postSource()
	// The reply is lost with a connection that the publisher's kernel or the path has dropped. The same key gets it again.
	if !p.shouldResend(ctx, err) {
		return published, err
	}
	published, retryError := postSource()
	if _, isRefusal := errors.AsType[*APIError](retryError); retryError == nil || isRefusal {
		return published, retryError
	}
	return Publication{}, cmp.Or(ctx.Err(), err)
}

// shouldResend reports whether err is a reset, or another failure of an established connection while the publisher answers on a new one.
func (p Publisher) shouldResend(ctx context.Context, err error) bool {
	if errors.Is(err, errSource) {
		return false
	}
	failure, isSocketError := errors.AsType[*net.OpError](err)
	return isConnectionReset(err) || isSocketError && failure.Op != "dial" && !p.isSilent(ctx, p.URL)
}

// isConnectionReset includes the errors of a write that follows the reset, or the transport's closing of the socket.
func isConnectionReset(err error) bool {
	return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, net.ErrClosed)
}

func (p Publisher) postData(ctx context.Context, url string, data io.Reader, options SubmitOptions) (published Publication, err error) {
	body := newHashingReader(ctx, data)
	defer func() {
		body.detachSource()
		if body.isComplete() {
			options.lastUpload.length, options.lastUpload.digest = body.getSummary()
		}
	}()
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	var socket atomic.Pointer[net.TCPConn]
	watcher.Go(func() { cancel(p.waitForSilence(ctx, url, body, &socket)) })
	if p.HTTPClient == nil {
		watcher.Go(func() { p.watchReceiveWindow(ctx, &socket) })
	}
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { socket.Store(getSocket(info.Conn)) }}
	request, err := p.newRequest(httptrace.WithClientTrace(ctx, trace), http.MethodPost, url, "/v1/data", body)
	if err == nil {
		request.ContentLength, err = body.fixLength(*options.lastUpload)
	}
	if err != nil {
		return Publication{}, err
	}
	request.Header.Set("Content-Type", "application/octet-stream")
	request.Header.Set("Expect", "100-continue") // A wrong token is refused before the upload.
	request.Header.Set("Idempotency-Key", options.IdempotencyKey)
	request.Header.Set("Idempotency-Key-Generated", strconv.FormatBool(options.isKeyGenerated))
	if !options.startedAt.IsZero() {
		request.Header.Set("Colonnade-Resubmitter-Start", options.startedAt.UTC().Format(time.RFC3339Nano))
	}
	if err := p.sendRequest(request, &published); err != nil {
		if cause := context.Cause(ctx); errors.Is(cause, ErrNoActivePublisher) {
			err = cause
		}
		return Publication{}, err
	}
	if length, digest := body.getSummary(); published.Reference.Length() != length || published.Reference.Digest() != digest {
		return Publication{}, fmt.Errorf("the publisher's reference names %d bytes with SHA-256 %x, but %d bytes with SHA-256 %x were sent",
			published.Reference.Length(), published.Reference.Digest(), length, digest)
	}
	return published, nil
}

func (p Publisher) newRequest(ctx context.Context, method, url, path string, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(url, "/")+path, body)
	if err == nil {
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(p.Token))
	}
	return request, err
}

// sendRequest decodes the reply into reply, or returns it as an *APIError.
func (p Publisher) sendRequest(request *http.Request, reply any) error {
	if p.HTTPClient == nil {
		request = request.WithContext(httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{GotConn: p.setConnectionTimeout}))
	}
	response, err := cmp.Or(p.HTTPClient, http.DefaultClient).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	refusal := &APIError{StatusCode: response.StatusCode}
	if refusal.StatusCode != http.StatusOK {
		reply, err = refusal, refusal
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxReplyBytes)).Decode(reply); err != nil {
		if refusal.StatusCode == http.StatusRequestEntityTooLarge {
			return &APIError{StatusCode: refusal.StatusCode, Code: "too_large", Message: "a proxy limits the size of request bodies"}
		}
		return fmt.Errorf("%s %s: invalid reply with status %d: %w", request.Method, request.URL.Redacted(), response.StatusCode, err)
	}
	return err
}
