// Package traffic holds the lab's clients. They use only a node's public
// interfaces, verify nothing, and return a history record of each exchange.
package traffic

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/node/api"
)

const maxReplyBytes = 4 << 20

// httpClient opens a connection per request, so that no idle connection holds a
// node's descriptors or outlives its restart.
var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// API is one node's HTTP API.
type API struct {
	// Node is the node's index in the history.
	Node int
	URL  string
	// TokenPath is the file of the operator's token.
	TokenPath string
}

// sendRequest returns the record of one exchange and, if it succeeded, the body.
func (a API) sendRequest(ctx context.Context, method, path string, header http.Header, body []byte) (history.Request, []byte) {
	ctx, cancel := context.WithTimeout(ctx, history.RequestTimeout)
	defer cancel()
	return a.recordExchange(ctx, method, path, header, body)
}

func (a API) recordExchange(ctx context.Context, method, path string, header http.Header, body []byte) (history.Request, []byte) {
	record := history.Request{At: history.Now(), Outcome: history.OutcomeOK}
	statusCode, reply, err := exchange(ctx, method, a.URL+path, header, body)
	record.End = history.Now()
	var refusal struct{ Error, Message string }
	switch {
	case err != nil && ctx.Err() != nil:
		record.Outcome = history.OutcomeTimeout
	case err != nil:
		record.Outcome, record.Error = history.OutcomeUnreachable, err.Error()
	case statusCode == http.StatusOK:
		return record, reply
	case json.Unmarshal(reply, &refusal) == nil && refusalStatusCodes[refusal.Error] == statusCode:
		record.Outcome = refusal.Error
	default:
		record.Outcome, record.Error = history.OutcomeError, fmt.Sprintf("status %d: %.200s", statusCode, bytes.TrimSpace(reply))
	}
	return record, nil
}

var refusalStatusCodes = map[string]int{
	"backfilling": http.StatusServiceUnavailable, "not_custodied": http.StatusNotFound, "unknown_round": http.StatusNotFound,
	"expired": http.StatusGone, "throttled": http.StatusTooManyRequests,
	"standby": http.StatusServiceUnavailable, "not_certified": http.StatusServiceUnavailable, "queue_full": http.StatusServiceUnavailable,
}

func exchange(ctx context.Context, method, url string, header http.Header, body []byte) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if header != nil {
		request.Header = header
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	return response.StatusCode, reply, err
}

func (a API) getJSON(ctx context.Context, path string, reply any) history.Request {
	record, body := a.sendRequest(ctx, http.MethodGet, path, nil, nil)
	return decodeReply(record, body, reply)
}

func decodeReply(record history.Request, body []byte, reply any) history.Request {
	if record.Outcome == history.OutcomeOK {
		if err := json.Unmarshal(body, reply); err != nil {
			record.Outcome, record.Error = history.OutcomeError, err.Error()
		}
	}
	return record
}

// GetStatus gets /v1/node.
func (a API) GetStatus(ctx context.Context) history.Status {
	var status history.Status
	request := a.getJSON(ctx, "/v1/node", &status)
	status.Request, status.Node = request, a.Node
	return status
}

// GetVerdict gets /v1/rounds/{number}.
func (a API) GetVerdict(ctx context.Context, number round.Number) history.Verdict {
	var reply struct {
		history.Verdict
		SampledAt  time.Time `json:"sampled_at"`
		AcceptedAt time.Time `json:"accepted_at"`
	}
	request := a.getJSON(ctx, fmt.Sprintf("/v1/rounds/%d", number), &reply)
	verdict := reply.Verdict
	verdict.Request, verdict.Node, verdict.Round = request, a.Node, number
	if !reply.SampledAt.IsZero() {
		verdict.SampledAt = history.NewTime(reply.SampledAt)
	}
	if !reply.AcceptedAt.IsZero() {
		verdict.AcceptedAt = history.NewTime(reply.AcceptedAt)
	}
	return verdict
}

// ReadColumn gets /v1/rounds/{number}/columns/{index} as bytes. A zero id.Hash
// selects no variant.
func (a API) ReadColumn(ctx context.Context, id round.ID, column int) history.Read {
	request, body := a.sendRequest(ctx, http.MethodGet, getColumnPath(id, column), http.Header{"Accept": {"application/octet-stream"}}, nil)
	return newRead(request, scenario.ProtocolHTTP, a.Node, id, column, body)
}

// ReadColumnAsJSON is ReadColumn with the route's default format.
func (a API) ReadColumnAsJSON(ctx context.Context, id round.ID, column int) history.Read {
	var reply api.Column
	request := a.getJSON(ctx, getColumnPath(id, column), &reply)
	if request.Outcome == history.OutcomeOK && (reply.Round != id.Number || reply.Index != column || len(reply.Cells) != len(reply.Proofs)) {
		request.Outcome, reply.Cells = history.OutcomeError, nil
		request.Error = fmt.Sprintf("reply is round %d, index %d, with %d proofs", reply.Round, reply.Index, len(reply.Proofs))
	}
	var data []byte
	for row := range min(len(reply.Cells), len(reply.Proofs)) {
		data = append(append(data, reply.Cells[row]...), reply.Proofs[row]...)
	}
	return newRead(request, scenario.ProtocolHTTP, a.Node, id, column, data)
}

func getColumnPath(id round.ID, column int) string {
	path := fmt.Sprintf("/v1/rounds/%d/columns/%d", id.Number, column)
	if id.Hash != (round.Hash{}) {
		path += "?header_hash=" + id.Hash.String()
	}
	return path
}

func newRead(request history.Request, protocol scenario.Protocol, node int, id round.ID, column int, data []byte) history.Read {
	read := history.Read{Request: request, Protocol: protocol, Node: node, Round: id.Number, HeaderHash: id.Hash, Column: column}
	if request.Outcome == history.OutcomeOK {
		read.ByteCount, read.SHA256 = len(data), sha256.Sum256(data)
	}
	return read
}

// getAuthorization returns a header that the node refuses if the token is unreadable.
func (a API) getAuthorization() http.Header {
	token, _ := os.ReadFile(a.TokenPath)
	return http.Header{"Authorization": {"Bearer " + string(bytes.TrimSpace(token))}}
}

// SubmitData posts /v1/data, and waits for the reply until ctx ends. key may be empty.
func (a API) SubmitData(ctx context.Context, namespace, key string, data []byte) (history.Request, round.Reference) {
	var reply struct{ Reference round.Reference }
	header := a.getAuthorization()
	if key != "" {
		header.Set("Idempotency-Key", key)
	}
	record, body := a.recordExchange(ctx, http.MethodPost, "/v1/data?namespace="+namespace, header, data)
	record = decodeReply(record, body, &reply)
	return record, reply.Reference
}

// OfferGroups puts /v1/custody.
func (a API) OfferGroups(ctx context.Context, groupCount int) error {
	record, _ := a.sendRequest(ctx, http.MethodPut, "/v1/custody", a.getAuthorization(), fmt.Appendf(nil, `{"group_count": %d}`, groupCount))
	if record.Outcome != history.OutcomeOK {
		return errors.New(record.Outcome + " " + record.Error)
	}
	return nil
}
