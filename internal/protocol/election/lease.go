package election

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// A publisher relies on trustedLeasePercent of a lease, because the voters' clocks may run faster.
const trustedLeasePercent = 90

// GetMinRemainingLease returns how long a voter's lease lasts just before the heartbeat that renews it.
func GetMinRemainingLease(config *core.Config) time.Duration {
	return getLeaseDuration(config) - getHeartbeatPeriod(config)
}

// getGrantedLeaseDuration is getLeaseDuration under the configuration of term, whose interval an update may have changed since.
func getGrantedLeaseDuration(config *core.Config, term round.Term) time.Duration {
	if term.Configuration < config.GetConfigurationVersion() {
		if earlier, err := config.Network.GetPrefix(term.Configuration); err == nil {
			return getLeaseDuration(&core.Config{Parameters: earlier.Parameters})
		}
	}
	return getLeaseDuration(config)
}

func (c *Candidate) handleRenewal(peer identity.NodeID, renewal *wire.LeaseRenewal) {
	if sentAt, isClaimed := c.claimSentAt[peer]; isClaimed {
		c.renewedAt[peer] = min(sentAt, time.Duration(renewal.SentAtNanoseconds))
	}
}

// GetLeasedTerm returns the term that this publisher has started, while a quorum of its voters
// supports no other publisher. Otherwise, and for a nil c, it returns the zero term.
func (c *Candidate) GetLeasedTerm() round.Term {
	if c == nil || !c.isStarted {
		return round.Term{}
	}
	duration, resumedAt := getLeaseDuration(c.context.Config)*trustedLeasePercent/100, c.suspensions.DetectResume(c.context.Clock)
	leased := c.committee.GetQuorumStatus(c.context.Directory, func(record *membership.Record) bool {
		renewedAt, isRenewed := c.renewedAt[record.NodeID]
		return isRenewed && renewedAt > resumedAt && c.context.Now-renewedAt < duration
	})
	if leased.Margin < 0 {
		return round.Term{}
	}
	return c.claim.getTerm()
}
