// Package gossip disseminates columns as PeerDAS specifies: gossipsub with one
// topic per column and Ethereum's mesh parameters. It is the baseline for the
// other designs. It uses the transport's connections and dials nobody.
package gossip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// queueLength is Prysm's length of the validation queue and of each peer's send queue.
	queueLength = 600
	// seenTTL is Ethereum's: two epochs.
	seenTTL = 768 * time.Second
	// maxPublicationCount bounds the GossipColumn actions that wait: four rounds.
	maxPublicationCount = 4 * round.ColumnCount
)

// Options configure a Service.
type Options struct {
	Parameters round.Parameters
	Codec      commitment.Codec
	// IsMember reports whether a peer is in the registry. It must not block.
	IsMember func(identity.NodeID) bool
	// CoreCount is the number of concurrent verifications, at least 1.
	CoreCount int
	// Logger defaults to no logging.
	Logger *slog.Logger
}

// Service runs gossipsub for one node. It is safe for concurrent use.
type Service struct {
	options Options
	network *transport.Transport
	router  *pubsub.PubSub
	topics  [round.ColumnCount]*pubsub.Topic

	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	expectedColumns atomic.Pointer[round.ColumnSet]
	columnsChanged  chan struct{}
	// leaveFunctions has an entry for each joined topic. Only runActions uses it.
	leaveFunctions map[int]pubsub.RelayCancelFunc
	publications   chan core.GossipColumn
	verifications  chan verification

	headerMutex  sync.Mutex
	newestHeader *round.Header
}

// Start starts gossipsub on network, which reports each verified column as a
// core.ColumnGossiped event. A column that this node publishes is not reported.
func Start(network *transport.Transport, options Options) (*Service, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Service{
		options: options, network: network, columnsChanged: make(chan struct{}, 1),
		leaveFunctions: map[int]pubsub.RelayCancelFunc{},
		publications:   make(chan core.GossipColumn, maxPublicationCount), verifications: make(chan verification),
	}
	s.context, s.cancel = context.WithCancel(context.Background())
	if err := s.startRouter(); err != nil {
		s.cancel()
		return nil, fmt.Errorf("start gossipsub: %w", err)
	}
	for range max(1, options.CoreCount) {
		s.goroutines.Go(s.runVerifier)
	}
	s.goroutines.Go(s.runActions)
	return s, nil
}

// getMeshParameters returns the values of Ethereum's p2p-interface.md.
func getMeshParameters() pubsub.GossipSubParams {
	parameters := pubsub.DefaultGossipSubParams()
	parameters.D, parameters.Dlo, parameters.Dhi, parameters.Dlazy = 8, 6, 12, 6
	parameters.HeartbeatInterval = 700 * time.Millisecond
	parameters.FanoutTTL = time.Minute
	parameters.HistoryLength, parameters.HistoryGossip = 6, 3
	// Peer exchange is off, so no connector would have work.
	parameters.Connectors = 0
	return parameters
}

func (s *Service) startRouter() (err error) {
	names := make([]string, round.ColumnCount)
	for column := range names {
		names[column] = fmt.Sprintf("/colonnade/%x/column/%d", s.options.Parameters.NetworkID[:4], column)
	}
	// Without a decaying connection manager, the router warns about every delivered message.
	routerLogger := slog.New(slog.DiscardHandler)
	if s.options.Logger.Enabled(s.context, slog.LevelDebug) {
		routerLogger = s.options.Logger
	}
	s.router, err = pubsub.NewGossipSub(s.context, s.network.GetHost(),
		pubsub.WithGossipSubParams(getMeshParameters()), pubsub.WithMessageIdFn(getMessageID),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign), pubsub.WithNoAuthor(),
		pubsub.WithFloodPublish(false), pubsub.WithSeenMessagesTTL(seenTTL), pubsub.WithMaxMessageSize(wire.MaxFrameBytes),
		pubsub.WithPeerOutboundQueueSize(queueLength), pubsub.WithValidateQueueSize(queueLength),
		pubsub.WithValidateWorkers(max(1, s.options.CoreCount)), pubsub.WithValidateThrottle(queueLength),
		pubsub.WithSubscriptionFilter(pubsub.NewAllowlistSubscriptionFilter(names...)), pubsub.WithLogger(routerLogger),
		// Every release speaks version 1.3. The router never frees the entry of a peer with an earlier one.
		pubsub.WithGossipSubProtocols([]protocol.ID{pubsub.GossipSubID_v13}, pubsub.GossipSubDefaultFeatures),
		pubsub.WithAppSpecificRpcInspector(s.dropClientMessages))
	if err != nil {
		return err
	}
	for column, name := range names {
		err := s.router.RegisterTopicValidator(name, func(ctx context.Context, sender peer.ID, message *pubsub.Message) pubsub.ValidationResult {
			return s.validateMessage(ctx, column, sender, message)
		}, pubsub.WithValidatorConcurrency(queueLength))
		if err != nil {
			return err
		}
		// Join only creates a handle. Relay subscribes.
		s.topics[column], err = s.router.Join(name)
		if err != nil {
			return err
		}
	}
	return nil
}

// Close stops gossipsub. The transport stays open.
func (s *Service) Close() {
	s.cancel()
	s.goroutines.Wait()
}

// Perform executes JoinTopics and GossipColumn, and reports whether action was
// one of them. It never blocks.
func (s *Service) Perform(action core.Action) bool {
	switch action := action.(type) {
	case core.JoinTopics:
		s.expectedColumns.Store(&action.Columns)
		select {
		case s.columnsChanged <- struct{}{}:
		default:
		}
	case core.GossipColumn:
		select {
		case s.publications <- action:
		default:
			s.options.Logger.Warn("gossip queue is full; column not published", "round", action.Header.Number)
		}
	default:
		return false
	}
	return true
}

func (s *Service) runActions() {
	for {
		var err error
		select {
		case <-s.context.Done():
			return
		case <-s.columnsChanged:
			err = s.joinTopics(*s.expectedColumns.Load())
		case action := <-s.publications:
			err = s.publishColumn(action)
		}
		if err != nil && !errors.Is(err, context.Canceled) {
			s.options.Logger.Error("gossipsub action failed", "error", err)
		}
	}
}

func (s *Service) joinTopics(columns round.ColumnSet) error {
	for column, topic := range s.topics {
		leaveTopic, isJoined := s.leaveFunctions[column]
		if isJoined && !columns.Has(column) {
			leaveTopic()
			delete(s.leaveFunctions, column)
		} else if !isJoined && columns.Has(column) {
			leaveTopic, err := topic.Relay()
			if err != nil {
				return fmt.Errorf("join the topic of column %d: %w", column, err)
			}
			s.leaveFunctions[column] = leaveTopic
		}
	}
	return nil
}

func (s *Service) publishColumn(action core.GossipColumn) error {
	encoded, err := encodeMessage(action)
	if err != nil {
		return err
	}
	return s.topics[action.Chunks[0].Chunk().Column].Publish(s.context, encoded)
}
