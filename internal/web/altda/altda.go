// Package altda serves the OP Stack's DA server protocol.
package altda

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"log/slog"
	"mime"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// commitmentPrefix precedes an encoded round.Reference in an OP Stack commitment:
// the type of a generic commitment, and Colonnade's DA layer byte. Rollups store
// commitments on their base chain, so it must never change.
var commitmentPrefix = []byte{0x01, 0x43}

// ErrReducedDurability answers an input with reduced durability, because the protocol has no warnings.
var ErrReducedDurability = httpserver.NewError(http.StatusServiceUnavailable, "reduced_durability",
	"too few ordinary members hold the input, so it could be lost with the full-custody nodes; retry once they cover more columns, "+
		"or start the server with --alt-da-allow-reduced-durability")

// Server serves the protocol's routes.
type Server struct {
	// PublishInput publishes the request's body. Without an Idempotency-Key, it uses DeriveKey.
	PublishInput func(writer http.ResponseWriter, request *http.Request) (round.Reference, error)
	// WriteInput sends the verified bytes of a reference as the response.
	WriteInput func(http.ResponseWriter, *http.Request, round.Reference) error
	// MaxReadCount bounds the concurrent calls of WriteInput.
	MaxReadCount int

	// Logger gets the refused puts, of which the OP Stack's client prints only the status.
	Logger *slog.Logger

	// loggedSecond is the Unix time of the last logged refusal.
	loggedSecond atomic.Int64
}

// ListRoutes returns the routes. PublishInput authorizes each put.
func (s *Server) ListRoutes() []httpserver.Route {
	return []httpserver.Route{
		{Method: http.MethodPost, Path: "/put", Handle: s.putInput},
		{Method: http.MethodPost, Path: "/put/{commitment...}", Handle: s.putInput},
		// The OP Stack's client does not close the body of a failed read, and so leaks a connection for each that has one.
		{Method: http.MethodGet, Path: "/get/{commitment}", Handle: httpserver.LimitReads(s.getInput, s.MaxReadCount), HasBodilessErrors: true},
	}
}

// DeriveKey returns the idempotency key of the input with a SHA-256, because a batcher sends none. A repeated
// put thus finds its first copy through any server, also after a restart.
func DeriveKey(digest round.Hash) string { return "alt-da/" + digest.String() + "/0" }

// GetToken returns the password of the request's URL, which is all that the OP Stack can send, or else its bearer token, or "".
// Nothing else admits a caller, because no server can tell a local batcher from a proxy.
func GetToken(request *http.Request) string {
	_, password, _ := request.BasicAuth()
	return strings.TrimSpace(cmp.Or(password, httpserver.GetBearerToken(request)))
}

// RefuseCaller returns the response for a put without a valid token.
func RefuseCaller(writer http.ResponseWriter) error {
	writer.Header().Set("WWW-Authenticate", `Basic realm="alt-DA"`)
	return httpserver.NewError(http.StatusUnauthorized, "unauthorized", "this caller needs a valid token as the password of its URL, as in http://:TOKEN@HOST:PORT")
}

// checkNotFromBrowser keeps web pages from publishing through a loopback address.
// Browsers send Origin with every POST, and this content type only after a preflight.
func checkNotFromBrowser(request *http.Request) error {
	if request.Header.Get("Origin") != "" {
		return httpserver.NewError(http.StatusForbidden, "forbidden_origin", "request has an Origin header, so it comes from a web page")
	}
	if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != httpserver.ContentTypeBytes {
		return httpserver.NewError(http.StatusUnsupportedMediaType, "unsupported_media_type", "Content-Type is %.100q, expected %s", mediaType, httpserver.ContentTypeBytes)
	}
	return nil
}

func (s *Server) putInput(writer http.ResponseWriter, request *http.Request) error {
	if err := checkNotFromBrowser(request); err != nil {
		return err
	}
	if request.PathValue("commitment") != "" {
		return httpserver.NewBadRequest("precomputed commitments are not supported; run the batcher with --altda.da-service=true")
	}
	reference, err := s.PublishInput(writer, request)
	if err != nil {
		if second := time.Now().Unix(); s.loggedSecond.Swap(second) != second { // Anyone can cause a refusal.
			s.Logger.Warn("an alt-DA input was refused", "error", err)
		}
		return err
	}
	return httpserver.WriteBody(writer, httpserver.ContentTypeBytes, slices.Concat(commitmentPrefix, reference.Encode()))
}

// getInput answers 404, which stalls a rollup, only if waiting cannot help.
func (s *Server) getInput(writer http.ResponseWriter, request *http.Request) error {
	reference, err := parseCommitment(request.PathValue("commitment"))
	if err != nil {
		return err
	}
	err = s.WriteInput(writer, request, reference)
	if errors.Is(err, reader.ErrExpired) {
		return httpserver.NewError(http.StatusNotFound, "expired", "%v", err)
	}
	return err
}

// parseCommitment treats hex that is not one of this server's commitments as
// unknown data, as a key-value DA server would.
func parseCommitment(text string) (round.Reference, error) {
	encoded, err := hex.DecodeString(strings.TrimPrefix(text, "0x"))
	if err != nil {
		return round.Reference{}, httpserver.NewBadRequest("commitment is %.40q, expected 0x followed by hex digits", text)
	}
	encoded, hasPrefix := bytes.CutPrefix(encoded, commitmentPrefix)
	if !hasPrefix {
		return round.Reference{}, httpserver.NewError(http.StatusNotFound, "unknown_commitment", "commitment does not start with %#x", commitmentPrefix)
	}
	reference, err := round.DecodeReference(encoded)
	if err != nil {
		return reference, httpserver.NewError(http.StatusNotFound, "unknown_commitment", "%v", err)
	}
	return reference, nil
}
