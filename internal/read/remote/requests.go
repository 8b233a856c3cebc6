package remote

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/configuration"
)

// The functions that start with Request return a node's reply unverified, because each
// caller has its own configuration and its own standard of proof. The reply is nil after an error.

// sendRequest sends request, and returns the next message of the type Reply.
func sendRequest[Reply wire.Message](ctx context.Context, connection Connection, request wire.Control) (reply Reply, _ error) {
	if err := connection.Send(ctx, request); err != nil {
		return reply, err
	}
	return receiveMessage[Reply](ctx, connection)
}

// NewHeadersRequest asks for count rounds from first on, or if first is 0, for the node's newest round.
func NewHeadersRequest(requestID uint64, first round.Number, count int) *wire.HeadersRequest {
	return &wire.HeadersRequest{RequestId: requestID, FirstRound: first, RoundCount: uint32(count)}
}

// RequestHeaders sends NewHeadersRequest.
func RequestHeaders(ctx context.Context, connection Connection, first round.Number, count int) (*wire.HeadersReply, error) {
	return sendRequest[*wire.HeadersReply](ctx, connection, NewHeadersRequest(RequestID, first, count))
}

// RequestCheckpoint asks for the node's proof if that is newer than known, which may be nil.
// With includesSigned, it also asks for the newest checkpoint that the node has signed.
func RequestCheckpoint(ctx context.Context, connection Connection, known *checkpoint.Checkpoint, includesSigned bool) (*wire.CheckpointReply, error) {
	request := &wire.CheckpointRequest{RequestId: RequestID, KnownPosition: known.GetPosition().Encode(), IncludesVote: true, IncludesSigned: includesSigned}
	return sendRequest[*wire.CheckpointReply](ctx, connection, request)
}

// RequestCertificate asks for the certificate and the seal of a round.
func RequestCertificate(ctx context.Context, connection Connection, id round.ID) (*wire.CertificateReply, error) {
	return sendRequest[*wire.CertificateReply](ctx, connection, &wire.CertificateRequest{RequestId: RequestID, Round: id.Number, HeaderHash: id.Hash[:]})
}

// RequestInventory asks what the node stores of count rounds from first on.
func RequestInventory(ctx context.Context, connection Connection, first round.Number, count int) (*wire.InventoryReply, error) {
	return sendRequest[*wire.InventoryReply](ctx, connection, &wire.InventoryRequest{RequestId: RequestID, FirstRound: first, RoundCount: uint32(count)})
}

// RequestReservation sends request to a voter.
func RequestReservation(ctx context.Context, connection Connection, request *wire.ReservationRequest) (*wire.ReservationReply, error) {
	return sendRequest[*wire.ReservationReply](ctx, connection, request)
}

// HasRound reports whether the node claims to have a round.
func HasRound(ctx context.Context, connection Connection) (bool, error) {
	reply, err := RequestHeaders(ctx, connection, 0, 1)
	return len(reply.GetHeaders()) > 0, err
}

// ReadConfigurationVersion returns the version that the node claims to have stored, and its clock.
func ReadConfigurationVersion(ctx context.Context, connection Connection) (uint64, time.Time, error) {
	reply, err := sendRequest[*wire.UpdatesReply](ctx, connection, &wire.UpdatesRequest{RequestId: RequestID, KnownVersion: math.MaxUint64})
	return reply.GetNewestVersion(), time.UnixMicro(reply.GetUnixMicroseconds()), err
}

// DownloadConfiguration returns file or the node's configuration, by network.File.SelectBranch.
func DownloadConfiguration(ctx context.Context, connection Connection, file *network.File) (*network.File, error) {
	branch, err := DownloadBranch(ctx, connection, file)
	if err != nil {
		return nil, err
	}
	return file.SelectBranch(branch)
}

// DownloadBranch returns the node's configuration, or file if that contains it.
func DownloadBranch(ctx context.Context, connection Connection, file *network.File) (*network.File, error) {
	download := configuration.NewDownload(file)
	for hasMore := true; hasMore; {
		reply, err := sendRequest[*wire.UpdatesReply](ctx, connection, download.NewRequest(RequestID))
		if err == nil {
			hasMore, err = download.AddReply(reply)
		}
		if err != nil {
			return nil, fmt.Errorf("download configuration updates: %w", err)
		}
	}
	return download.Branch, nil
}
