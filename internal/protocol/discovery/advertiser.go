package discovery

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	maxQueuedOffers = 16
	// maxConflictDelay bounds the backoff between re-signings when another process
	// signs records with the same key.
	maxConflictDelay = time.Minute
)

type offer struct {
	CustodyOffered
	isConfigured bool
}

func (o offer) reportResult(err error) {
	if o.OnFinished != nil {
		o.OnFinished(err)
	}
}

// advertiser maintains this node's advertisement. It computes the next state
// from the durable one, writes it, and only then exposes it.
// One write is in progress at a time.
type advertiser struct {
	context *core.Context
	durable membership.Advertisement
	// onRecordChanged receives each new own record once it is durable.
	onRecordChanged func(*membership.Record)
	// onRecordRecovered is the argument of Service.ObserveRecoveredRecords.
	onRecordRecovered func(*membership.Record)
	// getFloor is the argument of Service.SetFloorSource.
	getFloor func() round.Number

	registry  *membership.Registry
	addresses []string
	offers    []offer
	// isConsentAwaited is set while the configured offer is kept for a newer registry.
	isConsentAwaited bool
	// reportedRound is the highest round that a peer claimed on connecting. It stands in
	// for the headers that a new node lacks when it checks its disk.
	reportedRound round.Number
	// risingOffers are durable, and wait for the end of durable.HistoryBeforeRise.
	risingOffers []offer
	// replicatedCount is the count of that rise, once enough members have stored it.
	replicatedCount int
	// isRiseResumed is set while a rise from before the start is pending. If the disk
	// is a snapshot, the node may have promised that rise already.
	isRiseResumed bool
	// notifiedHistory is the promised history at the start, or at the last PromisedHistoryChanged.
	notifiedHistory custody.History
	// networkRecord is the newest own record that a peer has shown.
	networkRecord *membership.Record
	stage         stage
	// isStakeTentative is set while a new or copied disk has only the stake of a registry that may be outdated.
	isStakeTentative bool
	// isCustodyChanged is set from a change of the custody until a durable record
	// has a higher CustodySequence. That waits for stageConfirmed, so that a record
	// signed from an old disk does not supersede one that the node has not seen.
	isCustodyChanged bool
	// capacityUpdate keeps the write and the announcement of new link rates out of a round.
	capacityUpdate throttle
	// hasLinkEstimate is set once the advertised rates are no longer core.InitialLinkRate.
	hasLinkEstimate bool

	lastActivated   round.Number
	lastActivatedAt time.Duration
	lastReleasedAt  time.Time
	isLastRoundLive bool
	isAdvanceDue    bool
	// firstLive is the first round that arrived live in the term of the last one that did.
	firstLive *round.Header
	// hasSeenLiveRound is set once that round or a later one of its term is sealed.
	hasSeenLiveRound bool
	// isSealRecent is set if such a round was sealed since the last activation, and wasSealRecent if one was in the interval before.
	isSealRecent, wasSealRecent bool
	// hasVoterQuorum is set once a quorum of voters has also shown its copy of the own record.
	hasVoterQuorum bool

	isWriting bool
	// isStoreStale is set when the store may hold another value than durable.
	isStoreStale  bool
	retryTimer    *core.Timer
	conflictTimer *core.Timer
	conflictDelay time.Duration
	spaceError    error
	storeError    error
	refused       refusedOffer
	// backfilledAt is the time of the last commit for a round other than the newest.
	backfilledAt time.Duration
}

func newAdvertiser(context *core.Context, initial core.InitialState) *advertiser {
	a := &advertiser{
		context: context, durable: initial.Advertisement, registry: initial.Registry,
		onRecordChanged: func(*membership.Record) {}, isRiseResumed: len(initial.Advertisement.HistoryBeforeRise) > 0,
		onRecordRecovered: func(*membership.Record) {}, getFloor: func() round.Number { return 1 },
	}
	if context.Config.IsDirectorySupplied {
		a.stage = stageConfirmed
	}
	a.isStakeTentative = a.stage == stageProvisional && a.durable.IsRecovering
	a.capacityUpdate = throttle{context: context, runAction: func() time.Duration {
		a.updateAdvertisement()
		return context.Config.Interval / 2
	}}
	if len(a.durable.Schedule.History) == 0 {
		a.durable.OfferedCount, a.durable.Schedule.History = initial.Custody.GetCurrentCount(), initial.Custody
		a.durable.Schedule.RequiredCount = a.durable.OfferedCount
	}
	if context.Config.OfferedGroupCount != a.durable.ConfiguredCount {
		a.offers = []offer{a.getConfiguredOffer()}
	}
	a.notifiedHistory, context.RecoveredGroupCount = a.getPromisedHistory(), a.durable.RecoveredCount
	a.exposeStage(a.stage)
	return a
}

func (a *advertiser) handleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started, core.DirectoryChanged:
		a.observeSuppliedRecord()
		a.updateAdvertisement()
	case core.AddressesChanged:
		valid := slices.DeleteFunc(slices.Clone(event.Addresses), func(address string) bool { return !membership.IsValidAddress(address) })
		a.addresses = valid[:min(len(valid), membership.MaxAddressCount)]
		a.updateAdvertisement()
	case RegistryChanged:
		a.registry = event.Registry
		a.repeatAwaitingOffer()
		a.updateAdvertisement()
	case core.CapacityChanged:
		a.hasLinkEstimate = true
		a.capacityUpdate.requestRun()
	case core.ConfigurationChanged:
		a.updateAdvertisement()
	case CustodyOffered:
		a.queueOffer(offer{CustodyOffered: event})
	case core.RoundActivated:
		a.observeRound(event.Header)
	case core.BatchCommitted:
		if event.Batch.Header.Number < a.context.NewestRound {
			a.backfilledAt = a.context.Now
		}
	case core.RoundSealed:
		a.observeSeal(event.Header)
	}
}

// observeSuppliedRecord recovers the own record from a directory that the driver supplies.
func (a *advertiser) observeSuppliedRecord() {
	if record := a.context.Directory.GetRecord(a.context.Config.NodeID).GetUnlimited(); record != nil && a.context.Config.IsDirectorySupplied {
		a.observeOwnRecord(record)
	}
}

func (a *advertiser) queueOffer(o offer) {
	err := validateOffer(o.GroupCount)
	if err == nil && len(a.offers) >= maxQueuedOffers {
		err = errors.New("too many custody changes are waiting for the disk")
	}
	if err != nil {
		o.reportResult(err)
		return
	}
	a.offers = append(a.offers, o)
	a.updateAdvertisement()
}

// observeRound lets holds advance only when two consecutive rounds arrived at
// about the network's pace. A node that is catching up would otherwise start a
// hold, or place a fall, at a round that is long past.
func (a *advertiser) observeRound(header *round.Header) {
	number, interval := header.Number, a.context.Config.Interval
	// An overloaded network's rounds are more than an interval apart.
	lateness := a.context.Now - a.lastActivatedAt - max(interval, header.ReleasedAt.Sub(a.lastReleasedAt))
	isLive := a.lastActivated > 0 && number == a.lastActivated+1 && lateness >= -interval/2 && lateness < interval
	a.lastActivated, a.lastActivatedAt, a.lastReleasedAt, a.isLastRoundLive = number, a.context.Now, header.ReleasedAt, isLive
	a.isSealRecent, a.wasSealRecent = false, a.isSealRecent && a.firstLive.Term == header.Term
	if isLive && (a.firstLive == nil || a.firstLive.Term != header.Term) {
		a.firstLive = header
	}
	if isLive && a.durable.Schedule.IsPending(number) {
		// The delay keeps the write out of the round's confirmation.
		a.context.After(a.context.Config.Interval/4, func() {
			a.isAdvanceDue = true
			a.updateAdvertisement()
		})
	}
}

// observeSeal takes a sealed round. A publisher without a quorum releases rounds too, so their arrival alone proves nothing.
func (a *advertiser) observeSeal(header *round.Header) {
	if live := a.firstLive; live == nil || header.Term != live.Term || header.Number < live.Number {
		return
	}
	if a.isSealRecent = true; !a.hasSeenLiveRound {
		a.hasSeenLiveRound = true
		a.updateCustodyState()
	}
}

// hasRecentRound reports whether the last round was activated less than an interval ago.
// After a pause of the process, further rounds may have been released.
func (a *advertiser) hasRecentRound() bool {
	return a.context.Now-a.lastActivatedAt < a.context.Config.Interval
}

// observeOwnRecord takes a verified record of this node that a peer has.
func (a *advertiser) observeOwnRecord(record *membership.Record) {
	if !record.Supersedes(a.networkRecord) || !record.Supersedes(a.durable.Record) {
		return
	}
	a.networkRecord = record
	if a.stage == stageProvisional {
		a.onRecordRecovered(record)
		a.updateAdvertisement()
		return
	}
	if !slices.Equal(a.context.Custody.Merge(record.Custody), a.context.Custody) {
		a.exposeStage(stageProvisional)
		a.conflictDelay = 0
	}
	a.conflictTimer.Stop()
	a.conflictTimer = a.context.After(a.conflictDelay, a.updateAdvertisement)
	a.conflictDelay = min(2*a.conflictDelay+time.Second, maxConflictDelay)
}

// finishRise records that enough members have stored a record with groupCount.
func (a *advertiser) finishRise(groupCount int) {
	a.replicatedCount = groupCount
	a.updateAdvertisement()
}

// getPromisedHistory returns the part of the advertisement that survives a disk loss.
func (a *advertiser) getPromisedHistory() custody.History {
	if len(a.durable.HistoryBeforeRise) > 0 {
		return a.durable.HistoryBeforeRise
	}
	return a.context.Custody
}

// applyOffer returns next with a new offer. One through the API also replaces a configured one that was refused.
func (a *advertiser) applyOffer(next membership.Advertisement, o offer) membership.Advertisement {
	if o.isConfigured && next.ConfiguredCount == o.GroupCount { // An offer through the API has replaced it meanwhile.
		return next
	}
	next, isRise := applyOfferedCount(a.context.Config, a.registry, next, o.GroupCount)
	if isRise || len(next.HistoryBeforeRise) > 0 && next.OfferedCount != a.durable.OfferedCount {
		a.replicatedCount = 0
	}
	return next
}

// updateAdvertisement starts a write if any input changed the advertisement.
func (a *advertiser) updateAdvertisement() {
	if a.isWriting {
		return
	}
	if a.isAdvanceDue {
		a.advanceHolds()
	}
	config := a.context.Config
	next := a.durable
	if !a.conflictTimer.IsPending() || a.context.CustodyState.IsProvisional() {
		next = restoreRecord(config, next, a.networkRecord)
	}
	if next.Record == a.durable.Record {
		a.exposeStage(a.stage)
	}
	stakeCount := getStakeGroupCount(config, a.registry)
	if a.isStakeTentative && len(next.HistoryBeforeRise) == 0 && next.Schedule.RequiredCount > max(stakeCount, next.OfferedCount) {
		next.Schedule = getSignedSchedule(next.Record).Require(max(stakeCount, next.OfferedCount))
	}
	job := &advertisementJob{startedAt: a.context.Now, stage: a.stage, config: config, newestRound: max(a.context.NewestRound, a.reportedRound)}
	current, hasOffer := a.takeOffer(next.Schedule.History)
	if hasOffer {
		job.previousCount = max(stakeCount, next.Schedule.History.GetCurrentCount())
		next = a.applyOffer(next, current)
		job.isRefusable = current.GroupCount > max(stakeCount, next.Schedule.History.GetCurrentCount())
		job.isAPIRequest = !current.isConfigured
	}
	next = applyRequiredCount(next, stakeCount)
	next.IsRecovering, next.RecoveredCount = next.IsRecovering && !a.context.CustodyState.IsConfirmed(), a.context.RecoveredGroupCount
	if a.replicatedCount == next.Schedule.History.GetCurrentCount() {
		next.HistoryBeforeRise, next.CountBeforeRise = nil, 0
	}
	next.Record, job.writeError = a.signRecord(next)
	if !hasOffer && !a.isStoreStale && job.writeError == nil && isSameAdvertisement(next, a.durable) {
		a.storeError, a.isStakeTentative = nil, a.isStakeTentative && a.stage == stageProvisional
		return
	}
	job.next, job.isRise = next, next.Schedule.History.GetCurrentCount() > a.context.Custody.GetCurrentCount()
	a.isWriting = true
	a.context.StartJob(job, func() { a.finishWrite(job, current) })
}

// getSignedSchedule returns the schedule that keeps only what record, which may be nil, has advertised.
func getSignedSchedule(record *membership.Record) (schedule custody.Schedule) {
	if record == nil {
		return schedule
	}
	return schedule.Restore(record.Custody)
}

// isDeferred reports whether o is a rise that waits until the node can sign a record.
// Only the disk would have it until then, so a disk loss would shrink the advertisement.
func (a *advertiser) isDeferred(o offer) bool {
	return a.stage == stageProvisional && o.GroupCount > a.context.Custody.GetCurrentCount()
}

// advanceHolds applies a fall locally before it is written, the reverse of a
// rise. The stored history is then never lower than an answer that the node gave,
// however slow the write is. The record still follows the write.
func (a *advertiser) advanceHolds() {
	a.isAdvanceDue = false
	if !a.context.CustodyState.IsConfirmed() || len(a.durable.HistoryBeforeRise) > 0 || !a.isLastRoundLive || !a.hasRecentRound() {
		return
	}
	if !a.isSealRecent && !a.wasSealRecent { // The rounds may be those of a deposed publisher, far behind the network's.
		return
	}
	config, schedule, newest := a.context.Config, a.durable.Schedule, a.context.NewestRound
	// Only a revocation lowers NewestRound. Rounds that are merely superseded keep their count, since a later term may continue them.
	if config.IsKeyRevoked(0) {
		schedule = schedule.Rewind(newest)
	}
	if schedule = schedule.Advance(config.Parameters, newest, a.getFloor(), a.context.Wall); !schedule.Equal(a.durable.Schedule) {
		a.durable.Schedule, a.isStoreStale = schedule, true
		a.exposeHistory()
	}
}

func (a *advertiser) exposeHistory() {
	if history := a.durable.Schedule.History; !slices.Equal(history, a.context.Custody) {
		a.context.Custody = history
		a.context.Notify(core.CustodyChanged{})
	}
	if promised := a.getPromisedHistory(); !a.context.CustodyState.IsUnknown() && !slices.Equal(promised, a.notifiedHistory) {
		a.notifiedHistory = promised
		a.context.Notify(PromisedHistoryChanged{})
	}
}

// signRecord returns next.Record if it is current or none may be signed yet.
func (a *advertiser) signRecord(next membership.Advertisement) (*membership.Record, error) {
	config, previous := a.context.Config, next.Record
	if a.stage == stageProvisional || len(a.addresses) == 0 || !a.registry.HasMember(config.NodeID) {
		return previous, nil
	}
	record := membership.NewRecord(identity.GetPublicKey(config.PrivateKey), a.addresses, 0, next.Schedule.History)
	record.SoftwareVersion = config.SoftwareVersion
	// A configured offer of the minimum says nothing, and would enlarge the record in every directory.
	// After an earlier offer, it tells a restored backup that this was withdrawn.
	if next.OfferedCount > custody.MinGroupCount || next.OfferedCount > 0 && next.OfferedCount != next.ConfiguredCount || previous != nil && previous.OfferedCount > 0 {
		record.OfferedCount, record.ConfiguredCount = cmp.Or(next.OfferedCount, custody.MinGroupCount), next.ConfiguredCount
	}
	a.setRates(record, previous)
	var publisherKey ed25519.PrivateKey
	if config.HasPublisherKey() {
		publisherKey, record.IsPublisher, record.KeyConfiguration = config.PublisherPrivateKey, true, config.GetConfigurationVersion()
	} else if index := slices.IndexFunc(config.EarlierConfigurations, func(earlier round.Configuration) bool {
		return config.PublisherPrivateKey != nil && earlier.PublisherKey.Equal(config.PublisherPrivateKey.Public())
	}); index >= 0 {
		// A revoked key grants nothing, but distinguishes a publisher that awaits the new key from a former one.
		publisherKey, record.IsPublisher, record.KeyConfiguration = config.PublisherPrivateKey, true,
			config.Network.GetVersionBefore(config.EarlierConfigurations[index].NextVersion)
	}
	if previous != nil {
		record.Sequence, record.CustodySequence = previous.Sequence+1, previous.CustodySequence
		// A rise during a hold changes no other field. The new number tells a later
		// start from an old disk that its holds are out of date.
		isHoldCanceled := len(a.durable.Schedule.Holds) > 0 && next.Schedule.RequiredCount > a.durable.Schedule.RequiredCount
		a.isCustodyChanged = a.isCustodyChanged || isHoldCanceled || previous.OfferedCount != record.OfferedCount ||
			!slices.Equal(previous.Custody, record.Custody)
		if a.isCustodyChanged && a.stage == stageConfirmed {
			record.CustodySequence++
		}
		if record.CompareContent(previous) == membership.NoDifference {
			return previous, nil
		}
	}
	return record.Sign(config.NetworkID, config.PrivateKey, publisherKey)
}

func (a *advertiser) finishWrite(job *advertisementJob, current offer) {
	a.isWriting = false
	switch {
	case job.isRefused():
		if current.isConfigured {
			a.spaceError = job.spaceError
			a.refused = refusedOffer{current, job.startedAt, a.durable.OfferedCount, errors.Is(job.spaceError, errHeadersMissing)}
			a.repeatOfferLater()
		}
		current.reportResult(job.spaceError)
	case job.writeError != nil:
		a.storeError, a.isStoreStale = job.writeError, true
		a.announceAddresses(job.next.Record)
		a.retryTimer.Stop()
		a.retryTimer = a.context.After(writeRetryDelay, a.updateAdvertisement)
		if current.isConfigured {
			a.offers = append(a.offers, current)
		}
		current.reportResult(job.writeError)
		if !slices.ContainsFunc(a.offers, func(o offer) bool { return !o.isConfigured }) || a.isDeferred(a.offers[0]) {
			return
		}
	default:
		a.applyAdvertisement(job)
		a.reportPromisedOffers(current)
	}
	a.updateAdvertisement()
}

// reportPromisedOffers reports the success of written and of earlier offers, unless they await a rise.
func (a *advertiser) reportPromisedOffers(written offer) {
	offers := slices.Concat(a.risingOffers, []offer{written})
	a.risingOffers = nil
	for _, o := range offers {
		if len(a.durable.HistoryBeforeRise) == 0 || o.GroupCount <= a.durable.CountBeforeRise {
			o.reportResult(nil)
		} else {
			a.risingOffers = core.AppendBounded(a.risingOffers, maxQueuedOffers, o) // The callers of dropped ones time out.
		}
	}
}

// announceAddresses uses a record that could not be written, if it has new addresses
// and promises nothing new. After a restart, the node recovers it as from an old disk.
func (a *advertiser) announceAddresses(record *membership.Record) {
	previous := a.durable.Record
	if record != nil && previous != nil && !slices.Equal(record.Addresses, previous.Addresses) &&
		record.CustodySequence == previous.CustodySequence && slices.Equal(record.Custody, previous.Custody) {
		a.durable.Record = record
		a.onRecordChanged(record)
	}
}

func (a *advertiser) applyAdvertisement(job *advertisementJob) {
	previous := a.durable
	a.isStakeTentative = a.isStakeTentative && job.stage == stageProvisional
	a.durable, a.storeError, a.isStoreStale = job.next, nil, false
	a.isRiseResumed = a.isRiseResumed && len(a.durable.HistoryBeforeRise) > 0
	if previous.Record != nil && a.durable.Record.CustodySequence > previous.Record.CustodySequence && a.stage == stageConfirmed {
		a.isCustodyChanged = false
	}
	if job.isRise {
		a.spaceError = job.spaceError
		if job.spaceError != nil {
			a.context.Notify(SpaceShortageDetected{Err: job.spaceError})
		}
	}
	a.exposeHistory()
	if a.durable.Record != previous.Record {
		a.onRecordChanged(a.durable.Record)
	}
}
