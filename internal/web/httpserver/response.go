package api

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	contentTypeJSON  = "application/json"
	contentTypeBytes = "application/octet-stream"
)

// Error is the body of every error response.
type Error struct {
	StatusCode int    `json:"-"`
	Code       string `json:"error"`
	Message    string `json:"message"`
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

func newError(statusCode int, code, format string, arguments ...any) *Error {
	return &Error{StatusCode: statusCode, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newBadRequest(format string, arguments ...any) *Error {
	return newError(http.StatusBadRequest, "bad_request", format, arguments...)
}

// errorMappings gives the response for each error that callers can act on.
var errorMappings = []struct {
	cause      error
	statusCode int
	code       string
}{
	{node.ErrBackfilling, http.StatusServiceUnavailable, "backfilling"},
	{node.ErrNotCustodied, http.StatusNotFound, "not_custodied"},
	{node.ErrUnknownRound, http.StatusNotFound, "unknown_round"},
	{node.ErrExpired, http.StatusGone, "expired"},
	{discovery.ErrInsufficientSpace, http.StatusInsufficientStorage, "insufficient_disk"},
	{node.ErrOfferPending, http.StatusServiceUnavailable, "not_ready"},
	{node.ErrNotPublisher, http.StatusForbidden, "not_publisher"},
	{election.ErrLaunchRefused, http.StatusConflict, "launch_refused"},
	{node.ErrStandby, http.StatusServiceUnavailable, "standby"},
	{certificate.ErrNotCertified, http.StatusServiceUnavailable, "not_certified"},
	{publishing.ErrNotCertified, http.StatusServiceUnavailable, "not_certified"},
	{tokens.ErrNotCommitted, http.StatusServiceUnavailable, "not_certified"},
	{publishing.ErrNotReady, http.StatusServiceUnavailable, "not_ready"},
	{publishing.ErrDiskFailure, http.StatusServiceUnavailable, "disk_failure"},
	{publishing.ErrKeyReused, http.StatusUnprocessableEntity, "idempotency_key_reused"},
	{publisher.ErrIncomplete, http.StatusBadRequest, "bad_request"},
	{round.ErrInvalidNamespace, http.StatusBadRequest, "bad_request"},
	{tokens.ErrExists, http.StatusConflict, "token_exists"},
	{tokens.ErrNoImport, http.StatusConflict, "no_token_import"},
	{tokens.ErrTooMany, http.StatusConflict, "too_many_tokens"},
	{tokens.ErrNotFound, http.StatusNotFound, "unknown_token"},
	{publisher.ErrQueueFull, http.StatusServiceUnavailable, "queue_full"},
	{publisher.ErrTooLarge, http.StatusRequestEntityTooLarge, "too_large"},
	{publisher.ErrEmpty, http.StatusBadRequest, "bad_request"},
	{publisher.ErrStopped, http.StatusServiceUnavailable, "stopping"},
	{round.ErrMalformedReference, http.StatusBadRequest, "malformed_reference"},
	{reader.ErrUnknown, http.StatusNotFound, "unknown_round"},
	{reader.ErrExpired, http.StatusGone, "expired"},
	{reader.ErrUnavailable, http.StatusServiceUnavailable, "unavailable"},
	{node.ErrStopped, http.StatusServiceUnavailable, "stopping"},
	{context.Canceled, http.StatusServiceUnavailable, "stopping"},
}

func convertError(err error) *Error {
	if response, ok := errors.AsType[*Error](err); ok {
		return response
	}
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return newError(http.StatusRequestEntityTooLarge, "too_large", "request body exceeds %d bytes", tooLarge.Limit)
	}
	for _, mapping := range errorMappings {
		if errors.Is(err, mapping.cause) {
			return newError(mapping.statusCode, mapping.code, "%v", err)
		}
	}
	return newError(http.StatusInternalServerError, "internal", "%v", err)
}

// writeFailure answers request with err.
func (s frontend) writeFailure(writer http.ResponseWriter, request *http.Request, err error) {
	if !s.hasBodilessReadErrors || request.Method != http.MethodGet {
		writeError(writer, err)
		return
	}
	response := convertError(err)
	writer.Header().Set("Colonnade-Error", response.Code)
	writer.Header().Set("Colonnade-Error-Message", strconv.QuoteToASCII(response.Message))
	writeErrorHeader(writer, response)
}

func writeError(writer http.ResponseWriter, err error) {
	response := convertError(err)
	writer.Header().Set("Content-Type", contentTypeJSON)
	writeErrorHeader(writer, response)
	_ = json.NewEncoder(writer).Encode(response) // A failure means that the client is gone.
}

func writeErrorHeader(writer http.ResponseWriter, response *Error) {
	writer.Header().Del("Content-Length")
	if response.StatusCode == http.StatusServiceUnavailable {
		writer.Header().Set("Retry-After", "1")
	}
	writer.WriteHeader(response.StatusCode)
}

func writeJSON(writer http.ResponseWriter, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return writeBody(writer, contentTypeJSON, append(body, '\n'))
}

func writeBody(writer http.ResponseWriter, contentType string, body []byte) error {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, err := writer.Write(body)
	return err
}

// responseWriter records whether the response has begun.
type responseWriter struct {
	http.ResponseWriter
	hasBody bool
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.hasBody = true
	return w.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// HexBytes is bytes whose text form is 0x followed by hex digits.
type HexBytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b HexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode([]byte("0x"), b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *HexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.DecodeString(strings.TrimPrefix(string(text), "0x"))
	return err
}

// Timestamp is a time whose text form is RFC 3339 in UTC, always with a fraction.
type Timestamp time.Time

// MarshalText implements encoding.TextMarshaler.
func (t Timestamp) MarshalText() ([]byte, error) {
	return time.Time(t).UTC().AppendFormat(nil, "2006-01-02T15:04:05.000000000Z"), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Timestamp) UnmarshalText(text []byte) error { return (*time.Time)(t).UnmarshalText(text) }
