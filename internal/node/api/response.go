package api

import (
	"encoding/hex"
	"net/http"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/budget"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// Error is the body of every error response.
type Error = httpserver.Error

// errorMappings gives the response for each of a node's errors that callers can act on.
var errorMappings = []httpserver.ErrorMapping{
	{Cause: node.ErrBackfilling, StatusCode: http.StatusServiceUnavailable, Code: "backfilling"},
	{Cause: node.ErrNotCustodied, StatusCode: http.StatusNotFound, Code: "not_custodied"},
	{Cause: node.ErrUnknownRound, StatusCode: http.StatusNotFound, Code: "unknown_round"},
	{Cause: node.ErrExpired, StatusCode: http.StatusGone, Code: "expired"},
	{Cause: discovery.ErrNoConsent, StatusCode: http.StatusConflict, Code: "consent_missing"},
	{Cause: discovery.ErrInsufficientSpace, StatusCode: http.StatusInsufficientStorage, Code: "insufficient_disk"},
	{Cause: budget.ErrExceeded, StatusCode: http.StatusConflict, Code: "over_budget"},
	{Cause: node.ErrOfferPending, StatusCode: http.StatusServiceUnavailable, Code: "not_ready"},
	{Cause: node.ErrNotPublisher, StatusCode: http.StatusForbidden, Code: "not_publisher"},
	{Cause: election.ErrLaunchRefused, StatusCode: http.StatusConflict, Code: "launch_refused"},
	{Cause: node.ErrStandby, StatusCode: http.StatusServiceUnavailable, Code: "standby"},
	{Cause: publishing.ErrNotCertified, StatusCode: http.StatusServiceUnavailable, Code: "not_certified"},
	{Cause: node.ErrNotDurable, StatusCode: http.StatusServiceUnavailable, Code: "reduced_durability"},
	{Cause: tokens.ErrNotCommitted, StatusCode: http.StatusServiceUnavailable, Code: "not_certified"},
	{Cause: publishing.ErrNotReady, StatusCode: http.StatusServiceUnavailable, Code: "not_ready"},
	{Cause: publishing.ErrDiskFailure, StatusCode: http.StatusServiceUnavailable, Code: "disk_failure"},
	{Cause: publishing.ErrKeyReused, StatusCode: http.StatusUnprocessableEntity, Code: "idempotency_key_reused"},
	{Cause: publisher.ErrIncomplete, StatusCode: http.StatusBadRequest, Code: "bad_request"},
	{Cause: tokens.ErrExists, StatusCode: http.StatusConflict, Code: "token_exists"},
	{Cause: tokens.ErrNoImport, StatusCode: http.StatusConflict, Code: "no_token_import"},
	{Cause: tokens.ErrTooMany, StatusCode: http.StatusConflict, Code: "too_many_tokens"},
	{Cause: tokens.ErrNotFound, StatusCode: http.StatusNotFound, Code: "unknown_token"},
	{Cause: publisher.ErrQueueFull, StatusCode: http.StatusServiceUnavailable, Code: "queue_full"},
	{Cause: publisher.ErrTooLarge, StatusCode: http.StatusRequestEntityTooLarge, Code: "too_large"},
	{Cause: publisher.ErrEmpty, StatusCode: http.StatusBadRequest, Code: "bad_request"},
	{Cause: publisher.ErrStopped, StatusCode: http.StatusServiceUnavailable, Code: "stopping"},
	{Cause: node.ErrStopped, StatusCode: http.StatusServiceUnavailable, Code: "stopping"},
}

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
