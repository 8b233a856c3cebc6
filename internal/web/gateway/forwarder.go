package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cobalt-relay/colonnade/internal/base/httpreply"
	"github.com/cobalt-relay/colonnade/internal/base/sharedcache"
	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/failover"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const (
	dataPath = "/v1/data"
	// maxReplyBytes covers the reply to the largest batch.
	maxReplyBytes = 32 << 20
	// All submissions share each answer to a request for a publisher's state, for stateLifetime.
	stateLifetime, stateCacheBytes = 200 * time.Millisecond, 64 << 10
	// stateSearchTimeout bounds GET /v1/publisher, whose callers repeat it.
	stateSearchTimeout = 2 * time.Second
	// silenceCheckCount is the number of checks of a publisher in each failover timeout.
	silenceCheckCount = 6
)

var (
	errReadOnly           = httpserver.NewError(http.StatusForbidden, "not_publisher", "this server only reads, because it was started without --api")
	errTooManySubmissions = httpserver.NewError(http.StatusServiceUnavailable, "too_many_submissions", "%d submissions are already in progress", maxSubmissionCount)
)

// forwarder passes submissions to the active publisher, also across a failover.
type forwarder struct {
	logger      *slog.Logger
	client      *http.Client
	publishers  failover.Publishers
	states      sharedcache.Cache[string, publisherState]
	submissions *semaphore.Weighted
	spoolBudget spoolBudget
}

// publisherState is the result of failover.ReadTerm, with the reply that it has decoded.
type publisherState struct {
	term  round.Term
	reply json.RawMessage
	err   error
}

// submission is a request to the publisher, apart from its body.
type submission struct {
	// target is the path with the query.
	target string
	header http.Header
	// length is -1 if unknown.
	length int64
}

func newForwarder(options Options) *forwarder {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.IdleConnTimeout = transport.MaxIdleConns, 20*time.Second // A node closes idle connections after 30 s.
	f := &forwarder{logger: options.Logger, submissions: semaphore.NewWeighted(maxSubmissionCount), spoolBudget: newSpoolBudget()}
	// A redirect could pass the caller's token elsewhere.
	f.client = &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	f.states.MaxBytes, f.states.Lifetime = stateCacheBytes, stateLifetime
	f.publishers = failover.Publishers{
		URLs: options.PublisherURLs, Timeout: cmp.Or(options.FailoverTimeout, DefaultFailoverTimeout),
		GetTerm: f.getTerm, GetRefusal: getRefusal, IsLocalFailure: isBodyError,
	}
	return f
}

func isBodyError(err error) bool {
	_, isFailure := errors.AsType[*bodyError](err)
	return isFailure
}

// getRefusal returns nil for a *bodyError, which is the gateway's own response.
func getRefusal(err error) *httpreply.Refusal {
	if isBodyError(err) {
		return nil
	}
	refusal, _ := errors.AsType[*httpserver.Error](err)
	return (*httpreply.Refusal)(refusal)
}

// sendRequest returns the JSON of the reply, or a publisher's refusal as an *httpserver.Error.
func (f *forwarder) sendRequest(request *http.Request) (reply json.RawMessage, _ error) {
	response, err := f.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	refusal, err := httpreply.Decode(response, maxReplyBytes, &reply)
	if err != nil && response.StatusCode == http.StatusRequestEntityTooLarge {
		return nil, httpserver.NewError(response.StatusCode, "too_large", "a proxy in front of the publisher has refused the size of the body")
	} else if refusal != nil {
		return nil, (*httpserver.Error)(refusal)
	}
	return reply, err
}

func (f *forwarder) getState(ctx context.Context, url string) publisherState {
	state, err := f.states.Get(ctx, url, func(ctx context.Context) (state publisherState, _ error) {
		state.term, state.err = failover.ReadTerm(ctx, url, func(request *http.Request, reply any) (err error) {
			if state.reply, err = f.sendRequest(request); err != nil {
				return err
			}
			return json.Unmarshal(state.reply, reply)
		})
		return state, nil
	})
	state.err = cmp.Or(err, state.err)
	return state
}

func (f *forwarder) getTerm(ctx context.Context, url string) (round.Term, error) {
	state := f.getState(ctx, url)
	return state.term, state.err
}

// getPublisher replies as the active publisher does, so that a client can fail over between gateways.
func (f *forwarder) getPublisher(writer http.ResponseWriter, request *http.Request) error {
	if len(f.publishers.URLs) == 0 {
		return errReadOnly
	}
	ctx, cancel := context.WithTimeout(request.Context(), stateSearchTimeout)
	defer cancel()
	var state publisherState
	if f.publishers.Submit(ctx, func(ctx context.Context, url string) error {
		state = f.getState(ctx, url)
		return state.err
	}) != nil {
		return httpserver.NewError(http.StatusServiceUnavailable, "unavailable", "%v", failover.ErrNoActivePublisher)
	}
	return httpserver.WriteJSON(writer, state.reply)
}

// postSubmission passes on a submission or a batch. One without a key gets a random one, so that it is
// a new entry, but only one however often the gateway sends it.
func (f *forwarder) postSubmission(writer http.ResponseWriter, request *http.Request) error {
	forwarded := submission{target: request.URL.Path, header: http.Header{}, length: request.ContentLength}
	if request.URL.RawQuery != "" {
		forwarded.target += "?" + request.URL.Query().Encode()
	}
	forwarded.header.Set("Authorization", request.Header.Get("Authorization"))
	forwarded.header.Set("Content-Type", cmp.Or(request.Header.Get("Content-Type"), httpserver.ContentTypeBytes))
	forwarded.header.Set("Idempotency-Key", cmp.Or(request.Header.Get("Idempotency-Key"), rand.Text()))
	var reply json.RawMessage
	err := f.useBody(writer, request, maxSpoolFileBytes, func(body *spool) (err error) {
		if forwarded.header.Get("Authorization") == "" {
			return httpserver.NewError(http.StatusUnauthorized, "unauthorized", "this route needs 'Authorization: Bearer TOKEN' with a customer's valid token")
		}
		if reply, err = f.submit(request.Context(), forwarded, body); err == nil && request.URL.Path == dataPath {
			_, err = checkPublication(reply, body)
		}
		return err
	})
	if err == nil {
		return httpserver.WriteJSON(writer, reply)
	} else if httpserver.ConvertError(err).StatusCode == http.StatusUnauthorized {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	return err
}

// useBody calls use with the request's body, if the limits admit it. After an error it discards
// the rest, because a reply during the upload resets the connection, and the caller may never read it.
func (f *forwarder) useBody(writer http.ResponseWriter, request *http.Request, maxBytes int64, use func(*spool) error) (err error) {
	if request.ContentLength > maxBytes {
		return &http.MaxBytesError{Limit: maxBytes}
	}
	source := httpserver.LimitBody(writer, request, maxBytes)
	body := newSpool(f.spoolBudget, source)
	switch {
	case len(f.publishers.URLs) == 0:
		err = errReadOnly
	case !f.submissions.TryAcquire(1):
		err = errTooManySubmissions
	default:
		err = use(body)
		f.submissions.Release(1)
	}
	if hasStarted := body.close(); err != nil && !isBodyError(err) && (hasStarted || request.Header.Get("Expect") == "") {
		_, _ = io.Copy(io.Discard, source)
	}
	return err
}

// submit returns the reply of the active publisher. Its errors do not name the publishers' URLs, which may be private.
func (f *forwarder) submit(ctx context.Context, forwarded submission, body *spool) (reply json.RawMessage, _ error) {
	err := f.publishers.Submit(ctx, func(ctx context.Context, url string) (err error) {
		reply, err = f.submitTo(ctx, url, forwarded, body)
		return err
	})
	if err == nil || ctx.Err() != nil {
		return reply, cmp.Or(context.Cause(ctx), err)
	}
	if isBodyError(err) || getRefusal(err) != nil && !errors.Is(err, failover.ErrNoActivePublisher) {
		return nil, err
	}
	f.logger.Warn("a submission reached no active publisher", "error", err)
	return nil, httpserver.NewError(http.StatusServiceUnavailable, "unavailable",
		"no active publisher answered within %s; the data may still be published, so repeat the request with the same Idempotency-Key", f.publishers.Timeout)
}

func (f *forwarder) submitTo(ctx context.Context, url string, forwarded submission, body *spool) (json.RawMessage, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() { cancel(f.waitForSilence(ctx, url)) })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(url, "/")+forwarded.target, http.NoBody)
	if err != nil {
		return nil, err
	}
	if request.Header = forwarded.header.Clone(); forwarded.length != 0 {
		request.Body, request.ContentLength = io.NopCloser(body.newReader()), forwarded.length
		request.Header.Set("Expect", "100-continue") // A wrong token is refused before the upload.
	}
	reply, err := f.sendRequest(request)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, failover.ErrNoActivePublisher) {
		return nil, cause
	} else if err != nil && ctx.Err() == nil {
		err = cmp.Or(body.getFailure(), err)
	}
	return reply, err
}

// waitForSilence returns an error once url has not been active for the timeout, or when ctx
// ends. The kernel keeps a paused publisher's connections open, and it may have no successor.
func (f *forwarder) waitForSilence(ctx context.Context, url string) error {
	for activeAt := time.Now(); sleep.For(ctx, f.publishers.Timeout/silenceCheckCount); {
		if _, err := f.getTerm(ctx, url); err == nil {
			activeAt = time.Now()
		} else if time.Since(activeAt) >= f.publishers.Timeout {
			return fmt.Errorf("%w: %w", failover.ErrNoActivePublisher, err)
		}
	}
	return ctx.Err()
}

// publication is what the gateway needs of the reply to POST /v1/data.
type publication struct {
	Reference           round.Reference `json:"reference"`
	IsDurabilityReduced bool            `json:"is_durability_reduced"`
}

// checkPublication fails unless the reference in reply names the bytes of body.
func checkPublication(reply json.RawMessage, body *spool) (published publication, _ error) {
	length, digest, err := body.receiveAll()
	if err != nil {
		return published, err
	}
	if err := json.Unmarshal(reply, &published); err != nil || published.Reference.Length != length || published.Reference.Digest != digest {
		return published, httpserver.NewError(http.StatusBadGateway, "invalid_reply",
			"the publisher's reply has no reference of the %d bytes with SHA-256 %s that were sent", length, digest)
	}
	return published, nil
}
