package api

import (
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// Round is the reply of GET /v1/rounds/{number}.
type Round struct {
	Round          round.Number       `json:"round"`
	Status         node.VerdictStatus `json:"status"`
	HeaderHash     round.Hash         `json:"header_hash,omitzero"`
	ReleasedAt     Timestamp          `json:"released_at,omitzero"`
	SampledAt      Timestamp          `json:"sampled_at,omitzero"`
	AcceptedAt     Timestamp          `json:"accepted_at,omitzero"`
	CustodyColumns []int              `json:"custody_columns,omitzero"`
	SampledColumns []int              `json:"sampled_columns,omitzero"`
	// IsCatchUp is set if the node missed the release, so that the latency is its downtime.
	IsCatchUp bool `json:"is_catch_up,omitzero"`
	// Variants lists every header hash if the publisher equivocated.
	Variants []round.Hash `json:"variants,omitzero"`
}

// GetLatency returns the time from the release of an accepted round to its acceptance.
func (r Round) GetLatency() time.Duration {
	return time.Time(r.AcceptedAt).Sub(time.Time(r.ReleasedAt))
}

func (s *Server) newRound(state node.RoundState) Round {
	reply := Round{Round: state.Number, Status: state.Status, HeaderHash: state.Hash, ReleasedAt: Timestamp(state.ReleasedAt), Variants: state.Variants}
	reply.SampledAt = Timestamp(state.SampledAt)
	if state.Status == node.VerdictAccepted {
		reply.AcceptedAt, reply.IsCatchUp = Timestamp(state.Verdict.AcceptedAt), s.node.IsCatchUp(state)
		reply.CustodyColumns, reply.SampledColumns = state.Verdict.CustodyColumns.List(), state.Verdict.SampledColumns.List()
	}
	return reply
}

// Header is the reply of GET /v1/rounds/{number}/header.
type Header struct {
	Round       round.Number `json:"round"`
	NetworkID   round.Hash   `json:"network_id"`
	HeaderHash  round.Hash   `json:"header_hash"`
	ParentHash  round.Hash   `json:"parent_hash"`
	ReleasedAt  Timestamp    `json:"released_at"`
	RowCount    int          `json:"row_count"`
	Commitments []HexBytes   `json:"commitments"`
	Signature   HexBytes     `json:"signature"`
	Term        string       `json:"term"`
	// Encoded has every field that HeaderHash covers.
	Encoded HexBytes `json:"encoded"`
}

func newHeader(header *round.Header) Header {
	reply := Header{
		Round: header.Number, NetworkID: header.NetworkID, HeaderHash: header.Hash, ParentHash: header.ParentHash,
		ReleasedAt: Timestamp(header.ReleasedAt), RowCount: header.RowCount(), Commitments: []HexBytes{}, Signature: header.Signature,
		Term: header.Term.String(), Encoded: header.Encode(),
	}
	for _, commitment := range header.Commitments {
		reply.Commitments = append(reply.Commitments, commitment)
	}
	return reply
}

// Column is the JSON reply of GET /v1/rounds/{number}/columns/{index}.
type Column struct {
	Round      round.Number `json:"round"`
	Index      int          `json:"index"`
	HeaderHash round.Hash   `json:"header_hash"`
	Cells      []HexBytes   `json:"cells"`
	Proofs     []HexBytes   `json:"proofs"`
}

func (s *Server) getRound(writer http.ResponseWriter, request *http.Request) error {
	id, err := parseRoundID(request)
	if err != nil {
		return err
	}
	state, err := s.node.GetVariant(request.Context(), id)
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, s.newRound(state))
}

func (s *Server) getHeader(writer http.ResponseWriter, request *http.Request) error {
	id, err := parseRoundID(request)
	if err != nil {
		return err
	}
	header, err := s.node.ReadHeader(request.Context(), id)
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, newHeader(header))
}

func (s *Server) getCertificate(writer http.ResponseWriter, request *http.Request) error {
	id, err := parseRoundID(request)
	if err != nil {
		return err
	}
	bundle, err := s.node.ReadCertificate(request.Context(), id)
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, bundle)
}

func (s *Server) getColumn(writer http.ResponseWriter, request *http.Request) error {
	id, err := parseRoundID(request)
	if err != nil {
		return err
	}
	index, err := parsePathInteger(request, "index", 0, round.ColumnCount-1)
	if err != nil {
		return err
	}
	column, err := s.node.ReadColumn(request.Context(), id, int(index))
	if err != nil {
		return err
	}
	writer.Header().Set("Vary", "Accept")
	writer.Header().Set("Colonnade-Header-Hash", column.Round.Hash.String())
	if strings.Contains(request.Header.Get("Accept"), httpserver.ContentTypeBytes) {
		return httpserver.WriteBody(writer, httpserver.ContentTypeBytes, column.Data)
	}
	reply := Column{Round: column.Round.Number, Index: column.Column, HeaderHash: column.Round.Hash, Cells: []HexBytes{}, Proofs: []HexBytes{}}
	for row := range slices.Chunk(column.Data, round.CellBytes+s.node.Codec.ProofBytes()) {
		reply.Cells, reply.Proofs = append(reply.Cells, row[:round.CellBytes]), append(reply.Proofs, row[round.CellBytes:])
	}
	return httpserver.WriteJSON(writer, reply)
}

// parseRoundID returns the requested round. Its hash is zero unless the request selects a variant.
func parseRoundID(request *http.Request) (id round.ID, err error) {
	if text := request.URL.Query().Get("header_hash"); text != "" {
		if err := id.Hash.UnmarshalText([]byte(text)); err != nil {
			return id, httpserver.NewBadRequest("header_hash: %v", err)
		}
	}
	id.Number, err = parsePathInteger(request, "number", 0, math.MaxInt64)
	if err == nil && id.Number == 0 {
		err = fmt.Errorf("%w: rounds count from 1", node.ErrUnknownRound)
	}
	return id, err
}

func parsePathInteger(request *http.Request, name string, lowest, highest uint64) (uint64, error) {
	return httpserver.ParseInteger(name, request.PathValue(name), lowest, highest)
}
