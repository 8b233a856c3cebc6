package election

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// ErrLaunchRefused is wrapped by the errors that LaunchConfirmed.OnFinished receives.
var ErrLaunchRefused = errors.New("the publisher refuses the launch")

// PendingLaunch describes an election, a readmission of voters or a first checkpoint that lacks only
// LaunchConfirmed. The replies cannot show that no silent node has a newer round or registry.
type PendingLaunch struct {
	// NewestRound is the round after which the chain would continue, or 0 for a new chain.
	NewestRound round.Number `json:"newest_round"`
	// DecidedRound is that of the checkpoint from which it would continue, or NewestRound if there is none.
	DecidedRound round.Number `json:"decided_round"`
	// DecidedVersion is the configuration of that checkpoint or round.
	DecidedVersion uint64 `json:"decided_version"`
	// SilentVoters holds the registered voters that have not answered, in ascending order. The launch gives up what only they know.
	SilentVoters []identity.NodeID `json:"silent_voters,omitempty"`
	// SilentPublishers holds the other publishers that are not connected. They are not awaited.
	SilentPublishers []identity.NodeID `json:"silent_publishers,omitempty"`
	// UncertifiedRounds are of release 0.3.0, and will never be listed unless one of SilentHolders has their certificates.
	UncertifiedRounds []round.Number    `json:"uncertified_rounds,omitempty"`
	SilentHolders     []identity.NodeID `json:"silent_holders,omitempty"`
	// UnstartedMemberCount counts the registry's members without a record. Seals do not count them.
	UnstartedMemberCount int `json:"unstarted_member_count"`
	// RegistryVersion is the version of the registry that the other fields describe.
	RegistryVersion uint64 `json:"registry_version"`
}

// GetChange returns what the launch's update says about the chain.
func (p *PendingLaunch) GetChange() network.Change {
	return network.Change{NewestRound: p.NewestRound, LaunchRound: p.DecidedRound, LaunchParentVersion: p.DecidedVersion}
}

// CheckRegistryVersion fails if p may omit members that the registry has at expectedVersion.
func (p *PendingLaunch) CheckRegistryVersion(expectedVersion uint64) error {
	if p.RegistryVersion < expectedVersion {
		return fmt.Errorf("%w: its registry has version %d, expected %d; run 'colonnade registry send', and start the members that it adds",
			ErrLaunchRefused, p.RegistryVersion, expectedVersion)
	}
	return nil
}

// CheckConfigurationVersion fails if the publisher lacks an update, whose base would later give up the rounds of a launch.
func CheckConfigurationVersion(version, expectedVersion uint64) error {
	if version < expectedVersion {
		return fmt.Errorf("%w: it has configuration %d, expected %d; first run 'colonnade network update' without a change",
			ErrLaunchRefused, version, expectedVersion)
	}
	return nil
}

// LaunchConfirmed is the operator's statement that a PendingLaunch gives nothing up. It
// is never stored, and expires with the next checkpoint, so no later disk loss can reuse it.
// The launch's update precedes it, so that the next term supersedes those that only absent nodes know.
type LaunchConfirmed struct {
	core.EventMarker
	// RegistryVersion and ConfigurationVersion are the newest versions that the operator has signed.
	RegistryVersion, ConfigurationVersion uint64
	// OnFinished is called on the event loop. A driver that has just created the network
	// leaves it nil, and need not wait for a PendingLaunch. That gives up no voter with a record.
	OnFinished func(error)
}

func (c *Candidate) confirmLaunch(event LaunchConfirmed) {
	var err error
	if event.OnFinished != nil {
		err = c.checkLaunch(event)
		event.OnFinished(err)
	}
	switch pending := c.getPendingLaunch(); {
	case err != nil:
	case event.OnFinished != nil && len(pending.SilentHolders) > 0:
		c.holders = holderWait{abandoned: slices.Concat(c.holders.abandoned, pending.SilentHolders)}
	default:
		if event.OnFinished != nil {
			c.waivedVoters = pending.SilentVoters
		}
		c.isLaunchConfirmed, c.pendingLaunch = true, nil
	}
}

func (c *Candidate) checkLaunch(event LaunchConfirmed) error {
	if err := CheckConfigurationVersion(c.context.Config.GetConfigurationVersion(), event.ConfigurationVersion); err != nil {
		return err
	}
	pending := c.getPendingLaunch()
	if pending == nil {
		return fmt.Errorf("%w: no launch is pending", ErrLaunchRefused)
	}
	return pending.CheckRegistryVersion(event.RegistryVersion)
}

// getPendingLaunch keeps the result of one poll during the next, unless the registry has changed.
func (c *Candidate) getPendingLaunch() *PendingLaunch {
	if c.poll == nil || c.pendingLaunch == nil || c.context.Now-c.pendingLaunchAt > c.context.Config.GetVerdictTimeout() ||
		c.pendingLaunch.RegistryVersion != c.membership.GetRegistry().GetHead().Version {
		return c.describeHolderWait()
	}
	return c.pendingLaunch
}

// recordPendingLaunch offers no readmission that would need a waiver. It has no update, so the voters could not
// tell the operator's confirmation from the publisher's word: see historyCheck.
func (c *Candidate) recordPendingLaunch() {
	if c.phase == phaseLeading {
		if votes := c.poll.all.countVotes(c.committee, c.getElectorate()); !votes.isHalfIntact() && votes.silentCount > 0 {
			c.pendingLaunch = nil
			return
		}
	}
	pending := &PendingLaunch{
		SilentVoters:         c.listSilentVoters(c.getElectorate()),
		SilentPublishers:     c.listSilentPublishers(),
		UnstartedMemberCount: max(0, len(c.membership.GetRegistry().ListMembers())-len(c.context.Directory.ListRecords())),
		RegistryVersion:      c.knownRegistryVersion,
	}
	if parent := c.known.getParent(); parent != nil {
		pending.NewestRound = parent.Number
		pending.DecidedRound, pending.DecidedVersion = c.known.getDecision()
	}
	c.pendingLaunch, c.pendingLaunchAt = pending, c.context.Now
}

// listSilentPublishers returns the other publishers that are not connected.
func (c *Candidate) listSilentPublishers() (silent []identity.NodeID) {
	for _, record := range c.context.Directory.ListPublishers() {
		if record.NodeID != c.context.Config.NodeID && c.context.Peers.Get(record.NodeID) == nil {
			silent = append(silent, record.NodeID)
		}
	}
	return silent
}

// listSilentVoters returns the awaited voters that have not answered the current poll.
func (c *Candidate) listSilentVoters(voters electorate) (silent []identity.NodeID) {
	committees, _ := c.listRelevantCommittees()
	for _, committee := range committees {
		for _, id := range committee.ListVoters(voters.directory) {
			if _, hasReplied := c.poll.all[id]; !hasReplied && voters.isAwaited(committee, id) {
				silent = append(silent, id)
			}
		}
	}
	slices.SortFunc(silent, identity.NodeID.Compare)
	return slices.Compact(silent)
}
