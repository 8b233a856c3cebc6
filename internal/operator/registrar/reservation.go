package registrar

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

var (
	// errPreempted reports that no node has this command's change, or that all will discard it.
	errPreempted = errors.New("another command has reserved or sent a change first")
	// errOtherReservation reports that an update can be confirmed only as part of a higher version.
	errOtherReservation = errors.New("the voters do not hold its reservation")
)

// reserveVersion reserves the version of the update after file, unless the voters have another. key is the registry key of file.
func (p *voterPoll) reserveVersion(ctx context.Context, file *network.File, key ed25519.PrivateKey) (network.Reservation, error) {
	kind := ordinaryVersion
	if p.isRecovery || p.acceptsLostVotes {
		kind = recoveryVersion
	}
	p.consultVoterClocks(ctx)
	version, err := p.chooseVersion(ctx, max(file.GetConfigurationVersion(), p.reservation.GetVersion()), kind)
	if err != nil {
		return network.Reservation{}, err
	}
	own, blockingHead := file.SignReservation(key, version), p.blockingHead
	p.blockingHead = membership.RegistryHead{}
	return own, p.waitForVoters(ctx, pollStep{
		request: &wire.ReservationRequest{Configuration: own[:]}, timeout: slowMemberTimeout,
		checkAbort: func() error {
			if p.Network != file || p.reservation != own && p.reservation.GetVersion() >= own.GetVersion() ||
				blockingHead.Version > 0 && p.reservedHead.Supersedes(blockingHead) {
				return errPreempted
			}
			return nil
		},
		checkQuorum: func() error {
			return p.checkReservingQuorum(func(reply *wire.ReservationReply) bool {
				return reply.AreReservationsStored && network.DecodeReservation(reply.ReservedConfiguration) == own
			})
		},
	})
}

// offerUpdate gives the last update of Network to one voter that still holds reservation. A concurrent command
// that reaches this voter either sees the update, or has made it refuse. Nodes would not leave a fork with a key rotation.
func (p *voterPoll) offerUpdate(ctx context.Context, reservation network.Reservation) error {
	if len(p.replies) == 0 { // A recovery may reach only publishers.
		return nil
	}
	version := reservation.GetVersion()
	request := &wire.ReservationRequest{Configuration: reservation[:], Update: p.Network.ListUpdatesAfter(version - 1)[0]}
	err := errPreempted
	for _, id := range slices.SortedFunc(maps.Keys(p.replies), identity.NodeID.Compare) {
		if network.DecodeReservation(p.replies[id].ReservedConfiguration) != reservation {
			continue
		}
		switch reply := p.askVoter(ctx, id, request); {
		case reply == nil:
			err = errors.New("a voter did not answer")
		case reply.ConfigurationVersion == version && reply.ConfigurationHash == p.Network.GetShortConfigurationHash():
			return nil
		case network.DecodeReservation(reply.ReservedConfiguration) != reservation:
			return err
		}
	}
	return err
}

// confirmUpdate waits until the last update of Network is confirmed, by itself or as part of a later one.
func (p *voterPoll) confirmUpdate(ctx context.Context) error {
	if p.isRecovery {
		return nil
	}
	file, startedAt := p.Network, time.Now()
	checkQuorum := func() error {
		version := p.Network.GetConfigurationVersion()
		return p.checkStoringQuorum(func(reply *wire.ReservationReply) bool {
			return reply.ConfigurationVersion == version && reply.IsConfigurationStored &&
				network.DecodeReservation(reply.ReservedConfiguration).GetVersion() <= version
		})
	}
	err := p.waitForVoters(ctx, pollStep{request: &wire.ReservationRequest{}, timeout: slowMemberTimeout, checkQuorum: checkQuorum, checkAbort: func() error {
		switch {
		case !p.Network.Contains(file):
			return errPreempted
		case p.hasUnsentUpdate() && time.Since(startedAt) > pollTimeout && checkQuorum() != nil:
			return errOtherReservation
		}
		return nil
	}})
	if err == nil && (!p.isReservedAtActingCommittee() || p.abandonsReservations && p.hasUnsentUpdate()) {
		return errOtherReservation
	}
	return err
}

// hasUnsentUpdate reports whether any voter has a reservation above the last update of Network.
func (p *voterPoll) hasUnsentUpdate() bool {
	return p.reservation.GetVersion() > p.Network.GetConfigurationVersion()
}

// isReservedAtActingCommittee is false if the last update was reserved only at an earlier committee, which may have granted
// a higher version too. A launch has no reservation, and voters with new disks await a launch.
func (p *voterPoll) isReservedAtActingCommittee() bool {
	version := p.Network.GetConfigurationVersion()
	count := p.countVotes(p.members.acting, func(reply *wire.ReservationReply) bool {
		return !reply.IsVoteIntact || network.DecodeReservation(reply.ReservedConfiguration).GetVersion() == version
	})
	return version < round.MinClockVersion || version == p.Network.LaunchVersion || count.reaches(membership.GetQuorum(count.voterCount))
}

// reserveRegistry reserves the head of local, unless the voters have that registry or one that includes it.
func (p *voterPoll) reserveRegistry(ctx context.Context, local localRegistry) error {
	head, base := local.GetHead(), p.registry
	if err := local.checkConflict(base); err != nil || !head.Supersedes(base.GetHead()) {
		return err
	}
	return p.waitForVoters(ctx, pollStep{
		request: &wire.ReservationRequest{RegistryHead: head.Encode()}, timeout: slowMemberTimeout,
		checkAbort: func() error {
			if p.registry != base && p.registry.GetHead() != head || p.reservedHead.Supersedes(head) {
				return errPreempted
			}
			return nil
		},
		checkQuorum: func() error {
			if p.isRegistryCommand && p.hasUnsentUpdate() {
				return errors.New("a 'colonnade network update' is in progress or was interrupted; repeat it, or run it without a change to abandon it")
			}
			return p.checkReservingQuorum(func(reply *wire.ReservationReply) bool {
				return reply.AreReservationsStored && decodeHead(reply.ReservedRegistryHead) == head
			})
		},
	})
}

// confirmRegistry waits until local, which was sent, is confirmed, by itself or as part of a later registry.
func (p *voterPoll) confirmRegistry(ctx context.Context, local localRegistry) error {
	if local.GetHead().Supersedes(p.registry.GetHead()) {
		p.setRegistry(local.Registry)
	}
	return p.waitForVoters(ctx, pollStep{
		request: &wire.ReservationRequest{}, timeout: quorumTimeout,
		checkAbort: func() error {
			if p.registry != nil && !local.isContainedIn(p.registry) {
				return local.newConflictError(p.registry)
			}
			return nil
		},
		checkQuorum: func() error {
			head := p.registry.GetHead()
			return p.checkStoringQuorum(func(reply *wire.ReservationReply) bool {
				return p.registry != nil && decodeHead(reply.RegistryHead) == head && reply.IsRegistryStored && !decodeHead(reply.ReservedRegistryHead).Supersedes(head)
			})
		},
	})
}

// getRegistryVersionFloor returns the version that a new registry must exceed. That of the configuration
// ranks a registry after a recovery above those that a backup lacks. p may be nil.
func (r *Registrar) getRegistryVersionFloor(p *voterPoll, previous *membership.Registry) uint64 {
	version := max(previous.GetHead().Version, r.Network.GetConfigurationVersion())
	if p != nil {
		version = max(version, p.reservedHead.Version)
	}
	return version
}

// precedesRecovery reports whether local is unconfirmed, and was signed without the last launch or replacement.
// A registry that the recovery has given up may then have a higher version.
func (r *Registrar) precedesRecovery(local localRegistry) bool {
	// A replacement signs its registry during the suspension that precedes it.
	version := max(r.Network.LaunchVersion, r.Network.GetVersionBefore(r.Network.CommitteeReplacement.Version))
	return len(local.ancestors) > 0 && version >= round.MinClockVersion && local.GetHead().Version <= version
}

// repeatIfOutdated calls runCommand again once it has learned a newer change from the voters.
func repeatIfOutdated[T any](ctx context.Context, runCommand func() (T, error)) (result T, err error) {
	const maxAttemptCount = 12 // Each change of a concurrent command can cost one attempt.
	for range maxAttemptCount {
		if result, err = runCommand(); !errors.Is(err, errOutdated) || ctx.Err() != nil {
			return result, err
		}
	}
	return result, fmt.Errorf("%w; repeat the command", err)
}
