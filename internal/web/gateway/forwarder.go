package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/httpreply"
	"github.com/cobalt-relay/colonnade/internal/base/sharedcache"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/failover"
	"github.com/cobalt-relay/colonnade/internal/net/tcp"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
	"github.com/cobalt-relay/colonnade/internal/web/submission"
)

const (
	// maxReplyBytes covers every reply but that to a batch.
	maxReplyBytes = 64 << 10
	// All submissions share each answer to a request for a publisher's state, for stateLifetime.
	stateLifetime, stateCacheBytes = 200 * time.Millisecond, 64 << 10
	// stateSearchTimeout bounds GET /v1/publisher, whose callers repeat it.
	stateSearchTimeout = 2 * time.Second
)

var errReadOnly = httpserver.NewError(http.StatusForbidden, "not_publisher", "this server only reads, because it was started without --api")

// forwarder passes submissions to the active publisher, also across a failover.
type forwarder struct {
	logger      *slog.Logger
	client      *http.Client
	publishers  failover.Publishers
	states      sharedcache.Cache[string, publisherState]
	tokens      *authenticator
	admission   *submission.Admission
	spoolBudget *spoolBudget
}

// publisherState is the result of failover.ReadTerm, with the reply that it has decoded.
type publisherState struct {
	term  round.Term
	reply json.RawMessage
	err   error
}

// forwardedRequest is a request to the publisher, apart from its body.
type forwardedRequest struct {
	// target is the path with the query.
	target string
	header http.Header
	// length is -1 if unknown.
	length int64
}

func newForwarder(options Options) *forwarder {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.IdleConnTimeout = transport.MaxIdleConns, 20*time.Second // A node closes idle connections after 30 s.
	f := &forwarder{logger: options.Logger, admission: submission.NewAdmission(maxSubmissionCount, nil, "too_many_submissions"), spoolBudget: newSpoolBudget()}
	// A redirect could pass the caller's token elsewhere.
	f.client = &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	f.states.MaxBytes, f.states.Lifetime = stateCacheBytes, stateLifetime
	f.publishers = failover.Publishers{
		URLs: options.PublisherURLs, Timeout: cmp.Or(options.FailoverTimeout, DefaultFailoverTimeout),
		GetTerm: f.getTerm, GetRefusal: getRefusal, IsLocalFailure: isBodyError,
	}
	f.tokens = newAuthenticator(f.askAboutToken, f.publishers.Timeout)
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

// replyDecoder takes a response, and returns a publisher's refusal as an *httpserver.Error.
type replyDecoder func(*http.Response) error

// decodeJSON returns the decoder of a small reply.
func decodeJSON(reply *json.RawMessage) replyDecoder {
	return func(response *http.Response) error {
		refusal, err := httpreply.Decode(response, maxReplyBytes, reply)
		if err != nil && response.StatusCode == http.StatusRequestEntityTooLarge {
			return httpserver.NewError(response.StatusCode, "too_large", "a proxy in front of the publisher has refused the size of the body")
		} else if refusal != nil {
			return (*httpserver.Error)(refusal)
		}
		return err
	}
}

func (f *forwarder) sendRequest(request *http.Request, decode replyDecoder) error {
	response, err := f.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return decode(response)
}

func (f *forwarder) getState(ctx context.Context, url string) publisherState {
	state, err := f.states.Get(ctx, url, func(ctx context.Context) (state publisherState, _ error) {
		state.term, state.err = failover.ReadTerm(ctx, url, func(request *http.Request, reply any) error {
			if err := f.sendRequest(request, decodeJSON(&state.reply)); err != nil {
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

// submit passes the reply of the active publisher to decode. Its errors do not name the publishers' URLs, which may be private.
func (f *forwarder) submit(ctx context.Context, forwarded forwardedRequest, body *spool, decode replyDecoder) error {
	err := f.publishers.Submit(ctx, func(ctx context.Context, url string) error { return f.submitTo(ctx, url, forwarded, body, decode) })
	if err == nil || ctx.Err() != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if isBodyError(err) || getRefusal(err) != nil && !errors.Is(err, failover.ErrNoActivePublisher) {
		return err
	}
	f.logger.Warn("a submission reached no active publisher", "error", err)
	return httpserver.NewError(http.StatusServiceUnavailable, "unavailable",
		"no active publisher answered within %s; the data may still be published, so repeat the request with the same Idempotency-Key", f.publishers.Timeout)
}

func (f *forwarder) submitTo(ctx context.Context, url string, forwarded forwardedRequest, body *spool, decode replyDecoder) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	var byteCount atomic.Int64
	progress := &failover.Progress{CountBytes: byteCount.Load}
	watcher.Go(func() {
		cancel(progress.WaitForSilence(ctx, f.publishers.Timeout, func() bool { return f.getState(ctx, url).err != nil }))
	})
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { progress.Socket.Store(tcp.GetSocket(info.Conn)) }}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodPost, strings.TrimSuffix(url, "/")+forwarded.target, http.NoBody)
	if err != nil {
		return err
	}
	if request.Header = forwarded.header.Clone(); forwarded.length != 0 {
		request.Body, request.ContentLength = countingReader{io.NopCloser(body.newReader()), &byteCount}, forwarded.length
		request.Header.Set("Expect", "100-continue") // A refusal may then come before the upload.
	}
	err = f.sendRequest(request, func(response *http.Response) error {
		response.Body = countingReader{response.Body, &byteCount}
		return decode(response)
	})
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, failover.ErrNoActivePublisher) {
		return cause
	} else if err != nil && ctx.Err() == nil {
		err = cmp.Or(body.getFailure(), err)
	}
	return err
}

// countingReader adds the bytes that it reads to count.
type countingReader struct {
	io.ReadCloser
	count *atomic.Int64
}

func (r countingReader) Read(buffer []byte) (int, error) {
	readBytes, err := r.ReadCloser.Read(buffer)
	r.count.Add(int64(readBytes))
	return readBytes, err
}
