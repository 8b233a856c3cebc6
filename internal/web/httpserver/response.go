package httpserver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// The content types of replies.
const (
	ContentTypeJSON  = "application/json"
	ContentTypeBytes = "application/octet-stream"
)

// Error is the body of every error response.
type Error struct {
	StatusCode int    `json:"-"`
	Code       string `json:"error"`
	Message    string `json:"message"`
}

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// NewError returns a response with a formatted message.
func NewError(statusCode int, code, format string, arguments ...any) *Error {
	return &Error{StatusCode: statusCode, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// NewBadRequest is NewError for status 400.
func NewBadRequest(format string, arguments ...any) *Error {
	return NewError(http.StatusBadRequest, "bad_request", format, arguments...)
}

// ErrorMapping gives the response for an error that callers can act on.
type ErrorMapping struct {
	Cause      error
	StatusCode int
	Code       string
}

// readErrorMappings apply to every server, after its own.
var readErrorMappings = []ErrorMapping{
	{certificate.ErrNotCertified, http.StatusServiceUnavailable, "not_certified"},
	{round.ErrInvalidNamespace, http.StatusBadRequest, "bad_request"},
	{round.ErrMalformedReference, http.StatusBadRequest, "malformed_reference"},
	{listing.ErrMalformedCursor, http.StatusBadRequest, "malformed_cursor"},
	{listing.ErrDiscarded, http.StatusGone, "discarded"},
	{reader.ErrUnknown, http.StatusNotFound, "unknown_round"},
	{reader.ErrExpired, http.StatusGone, "expired"},
	{reader.ErrUnavailable, http.StatusServiceUnavailable, "unavailable"},
	{reader.ErrClosed, http.StatusServiceUnavailable, "stopping"},
	{context.Canceled, http.StatusServiceUnavailable, "stopping"},
}

// ConvertError returns the response for err.
func ConvertError(err error, mappings ...ErrorMapping) *Error {
	if response, ok := errors.AsType[*Error](err); ok {
		return response
	}
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return NewError(http.StatusRequestEntityTooLarge, "too_large", "request body exceeds %d bytes", tooLarge.Limit)
	}
	for _, mapping := range slices.Concat(mappings, readErrorMappings) {
		if errors.Is(err, mapping.Cause) {
			return NewError(mapping.StatusCode, mapping.Code, "%v", err)
		}
	}
	return NewError(http.StatusInternalServerError, "internal", "%v", err)
}

// writeBodilessError is writeError for Route.HasBodilessErrors.
func writeBodilessError(writer http.ResponseWriter, response *Error) {
	writer.Header().Set("Colonnade-Error", response.Code)
	message := response.Message[:min(len(response.Message), maxEchoedBytes)]
	writer.Header().Set("Colonnade-Error-Message", strconv.QuoteToASCII(message))
	writeErrorHeader(writer, response)
}

func writeError(writer http.ResponseWriter, response *Error) {
	writer.Header().Set("Content-Type", ContentTypeJSON)
	writeErrorHeader(writer, response)
	_ = json.NewEncoder(writer).Encode(response) // A failure means that the client is gone.
}

func writeErrorHeader(writer http.ResponseWriter, response *Error) {
	writer.Header().Del("Content-Length")
	writer.Header().Set("Cache-Control", "no-store") // A cache may keep a 404 or a 410 by default.
	if response.StatusCode == http.StatusServiceUnavailable {
		writer.Header().Set("Retry-After", "1")
	}
	writer.WriteHeader(response.StatusCode)
}

// WriteJSON sends value as the whole response.
func WriteJSON(writer http.ResponseWriter, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteBody(writer, ContentTypeJSON, append(body, '\n'))
}

// WriteBody sends body as the whole response.
func WriteBody(writer http.ResponseWriter, contentType string, body []byte) error {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, err := writer.Write(body)
	return err
}

// responseWriter records the status, and whether the response has begun.
type responseWriter struct {
	http.ResponseWriter
	hasBody    bool
	statusCode int
}

func (w *responseWriter) WriteHeader(statusCode int) {
	w.statusCode = statusCode
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *responseWriter) Write(data []byte) (int, error) {
	w.hasBody = true
	return w.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
