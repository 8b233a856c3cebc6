package remote

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
)

// joinTimeout bounds the wait for a JoinReply.
const joinTimeout = 5 * time.Second

// ErrJoinRefused reports a bootstrap node that does not hold a request.
var ErrJoinRefused = errors.New("the node has refused the request: by its clock the code has expired, or two other running nodes have the same code")

// InvitingNetwork is what the contacts of a code have supplied.
type InvitingNetwork struct {
	File      *network.File
	Registry  *membership.Registry
	Directory *membership.Directory
}

// DownloadInvitingNetwork returns the newest network that matches code among its contacts and extraContacts.
//
// No signature covers a bootstrap list. So the result lists those contacts, and of the nodes that they name,
// only the addresses in the members' own records. Signed updates then add and remove nodes as usual.
func DownloadInvitingNetwork(ctx context.Context, code invitation.Code, extraContacts []network.BootstrapNode) (newest InvitingNetwork, _ error) {
	contacts := network.MergeBootstrapNodes(code.Contacts, extraContacts)
	var named []network.BootstrapNode
	err := visitNodes(ctx, transport.Options{NetworkID: code.NetworkID}, contacts, initialDialLimit, func(ctx context.Context, connection Connection) error {
		file, err := downloadNetworkFile(ctx, connection, code)
		if err != nil {
			return err
		}
		registry, err := DownloadRegistry(ctx, connection, file)
		if err != nil {
			return err
		}
		if newest.File == nil || cmp.Or(cmp.Compare(file.GetConfigurationVersion(), newest.File.GetConfigurationVersion()),
			cmp.Compare(registry.GetHead().Version, newest.Registry.GetHead().Version)) > 0 {
			directory, _ := downloadRecords(ctx, connection, file, registry, cmp.Or(newest.Directory, membership.NewDirectory(nil))) // Without records, only the contacts are listed.
			newest = InvitingNetwork{file, registry, cmp.Or(directory, newest.Directory, membership.NewDirectory(nil))}
		}
		named = append(named, file.Bootstrap...)
		return nil
	})
	if err != nil {
		return InvitingNetwork{}, err
	}
	original := *newest.File.WithoutUpdates()
	original.Bootstrap = network.MergeBootstrapNodes(contacts, keepSignedAddresses(named, newest.Directory))
	newest.File, err = original.ApplyUpdates(newest.File.EncodeUpdates())
	return newest, err
}

func downloadNetworkFile(ctx context.Context, connection Connection, code invitation.Code) (*network.File, error) {
	reply, err := sendRequest[*wire.NetworkFileReply](ctx, connection, &wire.NetworkFileRequest{RequestId: RequestID})
	if err != nil {
		return nil, fmt.Errorf("download the network file: %w", err)
	}
	file, err := network.Parse(reply.Text)
	if err != nil {
		return nil, fmt.Errorf("parse the network file: %w", err)
	}
	if err := code.CheckParameters(file); err != nil {
		return nil, err
	}
	if file, err = DownloadConfiguration(ctx, connection, file); err != nil {
		return nil, err
	}
	return file, code.CheckNetwork(file)
}

func keepSignedAddresses(nodes []network.BootstrapNode, directory *membership.Directory) (kept []network.BootstrapNode) {
	for _, node := range nodes {
		record := directory.GetRecord(node.GetNodeID())
		node.Addresses = slices.DeleteFunc(slices.Clone(node.Addresses), func(address string) bool { return record == nil || !slices.Contains(record.Addresses, address) })
		if len(node.Addresses) > 0 {
			kept = append(kept, node)
		}
	}
	return kept
}

// SubmitJoinRequest gives request to up to three bootstrap nodes, and returns how many hold it, and the longest
// time after which one expects it again. A running node passes its identity as nodeKey, which is otherwise nil.
func SubmitJoinRequest(ctx context.Context, file *network.File, request invitation.Request, nodeKey ed25519.PrivateKey) (holderCount int, repeatInterval time.Duration, _ error) {
	_, sessionKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return 0, 0, err
	}
	message := &wire.JoinRequest{RequestId: RequestID, Request: request.Encode()}
	if nodeKey != nil {
		message.Presence = invitation.SignPresence(nodeKey, file.NetworkID, identity.GetNodeID(sessionKey))
	}
	// The request is repeated often, so it starts with no spare dials.
	options := transport.Options{PrivateKey: sessionKey, NetworkID: file.NetworkID, ParametersDigest: file.GetDigest()}
	err = visitNodes(ctx, options, file.Bootstrap, maxVisitCount, func(ctx context.Context, connection Connection) error {
		ctx, cancel := context.WithTimeout(ctx, joinTimeout)
		defer cancel()
		reply, err := sendRequest[*wire.JoinReply](ctx, connection, message)
		if reply.GetRepeatSeconds() == 0 {
			return cmp.Or(err, ErrJoinRefused)
		}
		holderCount, repeatInterval = holderCount+1, max(repeatInterval, time.Duration(reply.RepeatSeconds)*time.Second)
		return nil
	})
	return holderCount, repeatInterval, err
}

// HeldRequest is a request with what its holder claims.
type HeldRequest struct {
	Request    invitation.Request `json:"request"`
	AgeSeconds uint32             `json:"age_seconds"`
	IsRunning  bool               `json:"is_running"`
}

// ListJoinRequests calls visit for each request that the node holds. It does not verify them, and ends at the first error of visit.
func ListJoinRequests(ctx context.Context, connection Connection, visit func(HeldRequest) error) error {
	var last *invitation.Request
	for message := (&wire.JoinListRequest{RequestId: RequestID}); ; message = (&wire.JoinListRequest{RequestId: RequestID, After: last.Encode()}) {
		reply, err := sendRequest[*wire.JoinListReply](ctx, connection, message)
		if err != nil {
			return fmt.Errorf("list join requests: %w", err)
		}
		for _, held := range reply.Requests {
			request, err := invitation.DecodeRequest(held.Request)
			if err == nil && last != nil && request.Compare(*last) <= 0 {
				err = errors.New("the join requests are out of order")
			}
			if err == nil {
				err = visit(HeldRequest{request, held.AgeSeconds, held.IsRunning})
			}
			if err != nil {
				return err
			}
			last = &request
		}
		if reply.IsLast || len(reply.Requests) == 0 {
			return nil
		}
	}
}

// VisitNode calls visit with a connection to one node.
func VisitNode(ctx context.Context, file *network.File, node network.BootstrapNode, visit func(context.Context, Connection) error) error {
	return visitNodes(ctx, transport.Options{NetworkID: file.NetworkID, ParametersDigest: file.GetDigest()}, []network.BootstrapNode{node}, 1, visit)
}
