package discovery

import (
	"crypto/ed25519"
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// Errors that CustodyOffered.OnFinished may receive, wrapped.
var (
	ErrInvalidGroupCount = errors.New("invalid group count")
	ErrInsufficientSpace = errors.New("not enough disk space")
	ErrNoConsent         = errors.New("the registry does not consent")
)

// CustodyOffered is the operator's request to change the offered capacity.
type CustodyOffered struct {
	core.EventMarker
	// GroupCount is 0 to 128. The required count is never below the count from stake.
	GroupCount int
	// OnFinished, if not nil, is called on the event loop: with nil once the offer
	// is durable and enough members have stored a rise, or with the reason for the refusal.
	OnFinished func(error)
}

// PublisherKeyLoaded is an event that gives a publisher the successor of its revoked key.
type PublisherKeyLoaded struct {
	core.EventMarker
	Key ed25519.PrivateKey
}

// RegistryChanged is a notice that the node adopted a newer registry.
type RegistryChanged struct {
	core.EventMarker
	Registry *membership.Registry
}

// PromisedHistoryChanged is a notice that Status.PromisedHistory has changed.
type PromisedHistoryChanged struct{ core.EventMarker }

// SpaceShortageDetected is a notice that the disk cannot hold a rise that stake
// requires. It precedes the CustodyChanged of that rise.
type SpaceShortageDetected struct {
	core.EventMarker
	Err error
}

// Status is a snapshot of the component's state.
type Status struct {
	// RegistryVersion is 0 while the node has no registry.
	RegistryVersion uint64
	// RecordCount counts the registry's members with a record.
	RecordCount  int
	IsInRegistry bool

	StakeGroupCount, RequiredGroupCount int
	// MaxGroupCount is the highest count to which the registry consents.
	MaxGroupCount int
	// AdvertisedGroupCount is the count for new rounds. It exceeds
	// RequiredGroupCount during a custody.Hold.
	AdvertisedGroupCount int
	// PromisedHistory is Context.Custody without a rise that too few members have stored.
	PromisedHistory custody.History
	// RecordSequence is 0 until the node has a record.
	RecordSequence uint64
	// IsCustodyProvisional and IsCustodyUnconfirmed follow Context.CustodyState. The second is
	// also set while PromisedHistory lacks a rise from before the start.
	IsCustodyProvisional, IsCustodyUnconfirmed bool
	// SpaceError describes the last rise that the disk or a budget could not hold, whether it
	// came from stake and is advertised, or from the configuration and is refused.
	SpaceError error
	// StoreError is set while membership state cannot be written.
	StoreError error
}

// Service is the discovery component. It is the only writer of Context.Custody.
type Service struct {
	context    *core.Context
	advertiser *advertiser
	// exchange is nil if the driver supplies the directory.
	exchange *exchange
}

// NewService returns the component for the state that LoadInitialState returned.
func NewService(context *core.Context, scheduler *upload.Scheduler, initial core.InitialState) *Service {
	s := &Service{context: context, advertiser: newAdvertiser(context, initial)}
	if !context.Config.IsDirectorySupplied {
		s.exchange = newExchange(context, scheduler, s.advertiser, initial)
	}
	return s
}

// HandleEvent implements core.Component.
func (s *Service) HandleEvent(event core.Event) {
	if loaded, isLoaded := event.(PublisherKeyLoaded); isLoaded {
		s.context.SetPublisherKey(loaded.Key)
	}
	s.advertiser.handleEvent(event)
	if s.exchange != nil {
		s.exchange.handleEvent(event)
	}
}

// ObserveRecoveredRecords has observe called with each record of this node that a peer shows during
// the recovery, if it is newer than the stored one.
func (s *Service) ObserveRecoveredRecords(observe func(*membership.Record)) {
	s.advertiser.onRecordRecovered = observe
}

// SetFloorSource supplies the committed retention floor, which ends custody holds.
func (s *Service) SetFloorSource(getFloor func() round.Number) { s.advertiser.getFloor = getFloor }

// ListProblems implements health.Reporter.
func (s *Service) ListProblems() []health.Problem {
	problems := s.advertiser.listConsentProblems()
	if s.exchange == nil {
		return problems
	}
	return slices.Concat(s.exchange.updater.listConflicts(), s.exchange.recordCheck.listProblems(), problems)
}

// HasConflict reports whether peer has proven updates that conflict with this node's, so that the two share no new round.
func (s *Service) HasConflict(peer identity.NodeID) bool {
	return s.exchange != nil && s.exchange.updater.hasConflict(s.exchange.peerStates[peer])
}

// GetRegistry returns the newest registry, or nil.
func (s *Service) GetRegistry() *membership.Registry { return s.advertiser.registry }

// GetStatus returns the current status.
func (s *Service) GetStatus() Status {
	a, config := s.advertiser, s.context.Config
	status := Status{
		RegistryVersion: a.registry.GetHead().Version,
		RecordCount:     len(s.context.Directory.ListRecords()), StakeGroupCount: getStakeGroupCount(config, a.registry),
		RequiredGroupCount: a.durable.Schedule.RequiredCount, MaxGroupCount: getConsentedCount(config, a.registry),
		AdvertisedGroupCount: s.context.Custody.GetCurrentCount(), PromisedHistory: a.getPromisedHistory(),
		IsCustodyProvisional: s.context.CustodyState.IsProvisional(), IsCustodyUnconfirmed: !s.context.CustodyState.IsConfirmed() || a.isRiseResumed,
		SpaceError: a.spaceError, StoreError: a.storeError,
	}
	_, status.IsInRegistry = a.registry.GetStake(config.NodeID)
	if a.durable.Record != nil {
		status.RecordSequence = a.durable.Record.Sequence
	}
	if s.exchange != nil {
		status.StoreError = errors.Join(status.StoreError, s.exchange.updater.writeError, s.exchange.replica.registryWriter.err, s.exchange.replica.directoryWriter.err)
	}
	return status
}
