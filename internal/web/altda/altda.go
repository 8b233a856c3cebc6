package api

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/tcp"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// maxForwardedInputBytes bounds an input that ServeAltDA keeps in memory for a retry.
const maxForwardedInputBytes = 64 << 20

// commitmentPrefix precedes an encoded round.Reference in an OP Stack commitment:
// the type of a generic commitment, and Colonnade's DA layer byte. Rollups store
// commitments on their base chain, so it must never change.
var commitmentPrefix = []byte{0x01, 0x43}

// ErrReducedDurability answers an input with reduced durability, because the protocol has no warnings.
var ErrReducedDurability = newError(http.StatusServiceUnavailable, "reduced_durability",
	"too few ordinary members hold the input, so it could be lost with the full-custody nodes; retry once more are up, "+
		"or start the server with --alt-da-allow-reduced-durability")

// altDAServer serves the OP Stack's DA server protocol, on loopback.
type altDAServer struct {
	frontend
	// checkPassword reports whether password is the token with which inputs are published.
	checkPassword func(ctx context.Context, password string) (isValid bool, _ error)
	// publishInput calls deriveKey with the SHA-256 of the input.
	publishInput func(writer http.ResponseWriter, request *http.Request, deriveKey func(round.Hash) string) (round.Reference, error)
	writeInput   func(http.ResponseWriter, *http.Request, round.Reference) error
	keys         inputKeys
}

// AltDABackend is the network as an alt-DA server without a node sees it.
type AltDABackend interface {
	// PublishInput may return an *Error to choose the response.
	PublishInput(ctx context.Context, idempotencyKey string, input io.Reader) (round.Reference, error)
	FetchInput(context.Context, round.Reference, io.Writer) error
}

// ServeAltDA runs an alt-DA server on a loopback listener until ctx ends. token is
// that of backend, or empty if it only reads.
func ServeAltDA(ctx context.Context, listener net.Listener, backend AltDABackend, token string, logger *slog.Logger) error {
	server := &altDAServer{
		frontend: frontend{logger: logger},
		checkPassword: func(_ context.Context, password string) (bool, error) {
			return token == "" || subtle.ConstantTimeCompare([]byte(password), []byte(token)) == 1, nil
		},
		publishInput: func(writer http.ResponseWriter, request *http.Request, deriveKey func(round.Hash) string) (round.Reference, error) {
			input, err := io.ReadAll(limitBody(writer, request, maxForwardedInputBytes))
			if err != nil {
				return round.Reference{}, fmt.Errorf("%w: %w", publisher.ErrIncomplete, err)
			}
			return backend.PublishInput(request.Context(), deriveKey(sha256.Sum256(input)), bytes.NewReader(input))
		},
		writeInput: func(writer http.ResponseWriter, request *http.Request, reference round.Reference) error {
			writer.Header().Set("Content-Type", contentTypeBytes)
			// Under HTTP/1.0, only the length distinguishes an aborted response from a complete one.
			writer.Header().Set("Content-Length", strconv.FormatInt(reference.Length, 10))
			return backend.FetchInput(request.Context(), reference, writer)
		},
	}
	return server.serveInputs(ctx, listener)
}

func (s *altDAServer) serveInputs(ctx context.Context, listener net.Listener) error {
	s.hasBodilessReadErrors = true
	s.logger.Info("alt-DA server listening", "url", "http://"+listener.Addr().String())
	return s.serveListener(ctx, listener, s.newHandler([]route{
		{http.MethodPost, "/put", s.putInput},
		{http.MethodPost, "/put/{commitment...}", s.putInput},
		{http.MethodGet, "/get/{commitment}", limitNetworkReads(s.getInput)},
	}, s.authorizePut))
}

// authorizePut admits a caller that has the token as its password, or that could read the token's
// file: a process of root or of this user. The OP Stack sends a password only if its URL has one.
func (s *altDAServer) authorizePut(writer http.ResponseWriter, request *http.Request) error {
	if err := checkNotFromBrowser(writer, request); err != nil {
		return err
	}
	server, _ := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	caller, _ := netip.ParseAddrPort(request.RemoteAddr) // An invalid address has no owner.
	if owner, isFound := tcp.FindOwner(caller, server.AddrPort()); isFound && (owner == 0 || owner == os.Geteuid()) {
		return nil
	}
	_, password, _ := request.BasicAuth()
	if isValid, err := s.checkPassword(request.Context(), password); isValid || err != nil {
		return err
	}
	writer.Header().Set("WWW-Authenticate", `Basic realm="alt-DA"`)
	return newError(http.StatusUnauthorized, "unauthorized",
		"the caller does not run as the server's user, so its URL needs the server's token, as in http://:TOKEN@%s", server)
}

// checkNotFromBrowser keeps web pages from publishing through a loopback address.
// Browsers send Origin with every POST, and this content type only after a preflight.
func checkNotFromBrowser(_ http.ResponseWriter, request *http.Request) error {
	if request.Header.Get("Origin") != "" {
		return newError(http.StatusForbidden, "forbidden_origin", "request has an Origin header, so it comes from a web page")
	}
	if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType != contentTypeBytes {
		return newError(http.StatusUnsupportedMediaType, "unsupported_media_type", "Content-Type is %.100q, expected %s", mediaType, contentTypeBytes)
	}
	return nil
}

func (s *altDAServer) putInput(writer http.ResponseWriter, request *http.Request) error {
	if request.PathValue("commitment") != "" {
		return newBadRequest("precomputed commitments are not supported; run the batcher with --altda.da-service=true")
	}
	var key inputKey
	reference, err := s.publishInput(writer, request, func(digest round.Hash) string {
		key = s.keys.getKey(digest)
		return key.String()
	})
	if errors.Is(err, ErrReducedDurability) && key != (inputKey{}) {
		s.keys.recordRefusal(key)
	}
	if err != nil {
		return err
	}
	return writeBody(writer, contentTypeBytes, slices.Concat(commitmentPrefix, reference.Encode()))
}

// getInput answers 404, which stalls a rollup, only if waiting cannot help.
func (s *altDAServer) getInput(writer http.ResponseWriter, request *http.Request) error {
	reference, err := parseCommitment(request.PathValue("commitment"))
	if err != nil {
		return err
	}
	err = s.writeInput(writer, request, reference)
	if errors.Is(err, reader.ErrExpired) {
		return newError(http.StatusNotFound, "expired", "%v", err)
	}
	return err
}

// parseCommitment treats hex that is not one of this server's commitments as
// unknown data, as a key-value DA server would.
func parseCommitment(text string) (round.Reference, error) {
	encoded, err := hex.DecodeString(strings.TrimPrefix(text, "0x"))
	if err != nil {
		return round.Reference{}, newBadRequest("commitment is %.40q, expected 0x followed by hex digits", text)
	}
	encoded, hasPrefix := bytes.CutPrefix(encoded, commitmentPrefix)
	if !hasPrefix {
		return round.Reference{}, newError(http.StatusNotFound, "unknown_commitment", "commitment does not start with %#x", commitmentPrefix)
	}
	reference, err := round.DecodeReference(encoded)
	if err != nil {
		return reference, newError(http.StatusNotFound, "unknown_commitment", "%v", err)
	}
	return reference, nil
}
