package protocoltest

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Client is a non-member that is connected to one node and records its replies.
type Client struct {
	Node               *engine.Node
	Chunks             []round.Chunk
	Results            []*wire.ColumnResult
	HeaderReplies      []*wire.HeadersReply
	CertificateReplies []*wire.CertificateReply
	CheckpointReplies  []*wire.CheckpointReply
	ReservationReplies []*wire.ReservationReply
	IsDisconnected     bool

	network     *Network
	server      *engine.Node
	context     *core.Context
	isConnected bool
}

// sendMessage is the event that makes a Client send.
type sendMessage struct {
	core.EventMarker
	message wire.Control
}

// ConnectClients returns count clients that are connected to server.
func (n *Network) ConnectClients(server *engine.Node, count int) []*Client {
	n.t.Helper()
	clients := make([]*Client, count)
	for index := range clients {
		client := &Client{network: n, server: server}
		options := engine.NewNodeOptions(0)
		options.NewClient = func(config *core.Config, initial core.InitialState) protocol.Stepper {
			client.context = core.NewContext(config, initial)
			client.context.AddComponents(client)
			return client.context
		}
		client.Node = n.AddNode(options)
		client.Node.Start()
		clients[index] = client
	}
	n.Run(time.Millisecond)
	for _, client := range clients {
		client.Node.Connect(server)
	}
	for _, client := range clients {
		require.True(n.t, n.RunUntil(5*time.Second, func() bool { return client.isConnected }))
	}
	return clients
}

// HandleEvent implements core.Component.
func (c *Client) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case sendMessage:
		c.context.Send(c.server.ID, event.message)
	case core.PeerConnected:
		c.isConnected = true
	case core.PeerDisconnected:
		c.IsDisconnected = true
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.Chunk:
			c.Chunks = append(c.Chunks, message.ToChunk())
		case *wire.CheckpointReply:
			c.CheckpointReplies = append(c.CheckpointReplies, message)
		case *wire.ReservationReply:
			c.ReservationReplies = append(c.ReservationReplies, message)
		case *wire.ColumnResult:
			c.Results = append(c.Results, message)
		case *wire.HeadersReply:
			c.HeaderReplies = append(c.HeaderReplies, message)
		case *wire.CertificateReply:
			c.CertificateReplies = append(c.CertificateReplies, message)
		}
	}
}

// Send sends message to the server in the next run.
func (c *Client) Send(message wire.Control) { c.Node.Inject(sendMessage{message: message}) }

// RequestColumns sends a ColumnsRequest for whole columns and returns its ID.
func (c *Client) RequestColumns(first round.Number, roundCount int, columns round.ColumnSet) uint64 {
	requestID := c.context.AllocateID()
	c.Send(&wire.ColumnsRequest{RequestId: requestID, FirstRound: first, RoundCount: uint32(roundCount), Columns: columns.Encode()})
	return requestID
}

// WaitForResults runs until the client has resultCount results in total.
func (c *Client) WaitForResults(resultCount int, timeout time.Duration) {
	c.network.t.Helper()
	c.network.RunUntil(timeout, func() bool { return len(c.Results) >= resultCount })
	require.Len(c.network.t, c.Results, resultCount)
}

// ReadColumn requests one column and returns the status of the reply.
func (c *Client) ReadColumn(number round.Number, column int) wire.ColumnStatus {
	c.network.t.Helper()
	c.RequestColumns(number, 1, round.NewColumnSet(column))
	c.WaitForResults(len(c.Results)+1, 5*time.Second)
	return c.Results[len(c.Results)-1].Status
}
