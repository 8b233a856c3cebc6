package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/configuration"
)

// ErrSuperseded is wrapped by the error of SubmitRegistry for a node with a later registry.
var ErrSuperseded = errors.New("the node has a different registry")

// DownloadRegistry returns the node's registry, or nil if it has none.
func DownloadRegistry(ctx context.Context, connection Connection, file *network.File) (*membership.Registry, error) {
	members, err := requestRegistry(ctx, connection, file, nil)
	return members.Registry, err
}

// requestRegistry sets Sample or Registry, or neither if the node has no registry.
func requestRegistry(ctx context.Context, connection Connection, file *network.File, seed *membership.SampleSeed) (members Members, err error) {
	request := &wire.RegistryRequest{RequestId: RequestID}
	if seed != nil {
		request.SampleSeed = seed[:]
	}
	if err := connection.Send(ctx, request); err != nil {
		return members, err
	}
	var data []byte
	var page *wire.RegistryPage
	for !page.GetIsLast() && len(data) <= membership.MaxRegistryUpdateBytes {
		if page, err = receiveMessage[*wire.RegistryPage](ctx, connection); err != nil {
			return members, fmt.Errorf("download registry: %w", err)
		}
		data = append(data, page.Data...)
	}
	if seed != nil && page.IsSample {
		members.Sample, err = membership.VerifySample(file.Parameters, file.RegistryKey, *seed, data)
	} else if len(data) > 0 {
		members.Registry, err = file.ApplyRegistryUpdate(nil, data)
	}
	if err != nil {
		return Members{}, cmp.Or(file.CheckRegistryKey(page.ConfigurationVersion), err)
	}
	return members, nil
}

// SubmitRegistry offers registry and the updates of file to the node, and returns
// nil once the node has stored both. It fails if the node has a registry that
// supersedes registry, or a newer configuration.
func SubmitRegistry(ctx context.Context, connection Connection, file *network.File, registry *membership.Registry) error {
	head, version := registry.GetHead(), file.GetConfigurationVersion()
	replies := []wire.Control{&wire.DirectorySummary{
		RegistryHead: head.Encode(), ConfigurationVersion: version, ConfigurationHash: file.GetShortConfigurationHash(), ExpectsReply: true,
	}}
	for {
		for ; len(replies) > 0; replies = replies[1:] {
			if err := connection.Send(ctx, replies[0]); err != nil {
				return err
			}
		}
		message, err := connection.Receive(ctx)
		if err != nil {
			return fmt.Errorf("submit registry: %w", err)
		}
		switch message := message.(type) {
		case *wire.UpdatesRequest:
			replies = []wire.Control{configuration.NewReply(file, message)}
		case *wire.RegistryRequest:
			replies = wire.NewRegistryPages(message.RequestId, version, registry.EncodeUpdate(nil), false)
		case *wire.DirectorySummary:
			other, err := membership.DecodeRegistryHead(message.RegistryHead)
			switch {
			case message.ConfigurationVersion < version:
			case other == head:
				return nil
			case err == nil && other.Supersedes(head) && other.Verify(file.NetworkID, file.RegistryKey) == nil:
				return fmt.Errorf("%w: its version %d supersedes version %d", ErrSuperseded, other.Version, head.Version)
			case message.ConfigurationVersion > version && other.Verify(file.NetworkID, file.RegistryKey) != nil:
				return fmt.Errorf("the node's registry %w", round.ErrNewerConfiguration)
			case other.Version > 0 && other.Verify(file.NetworkID, file.RegistryKey) != nil:
				return fmt.Errorf("the node's registry has another key in configuration %d", version)
			}
		}
	}
}
