package reader

import "github.com/cobalt-relay/colonnade/internal/format/membership"

// ConfigurationCheck says how well a client knows that it has every key revocation.
type ConfigurationCheck struct {
	// Version is that of the newest update that the client has.
	Version uint64 `json:"version"`
	// IsConfirmed is set if the answers stand for more than half of the registered members, or else if half of the voters have answered.
	IsConfirmed bool `json:"confirmed"`
	// AnswerCount of a random sample of SampleCount nodes had no further update. The sample was drawn from
	// KnownCount nodes: those with an address, or in a large network all members. MemberCount is the size of the signed registry, or 0 if none arrived.
	AnswerCount int `json:"answer_count"`
	SampleCount int `json:"sample_count"`
	KnownCount  int `json:"known_count"`
	MemberCount int `json:"member_count"`
}

// drawConfigurationSample returns the nodes of a poll, and describes it before any answer. A member that
// is drawn from a membership.Sample and has no record counts as silent.
func (r *Reader) drawConfigurationSample() ([]*membership.Record, ConfigurationCheck) {
	if sample := r.getSample(); sample != nil {
		check := ConfigurationCheck{SampleCount: configurationSampleCount, KnownCount: sample.MemberCount, MemberCount: sample.MemberCount}
		return r.drawRegisteredMembers(sample, configurationSampleCount), check
	}
	known := r.listKnownNodes()
	nodes := r.drawSample(known, configurationSampleCount)
	return nodes, ConfigurationCheck{SampleCount: len(nodes), KnownCount: len(known), MemberCount: len(r.getRegistry().ListMembers())}
}

// isConfirmedBy counts the members without a record as silent, because stale nodes choose which records they supply.
func (c ConfigurationCheck) isConfirmedBy(answerCount int) bool {
	return c.MemberCount > 0 && 2*answerCount*c.KnownCount > c.SampleCount*max(c.KnownCount, c.MemberCount)
}

// isSufficient reports whether the poll may end: answerCount confirms it, or is a majority of a sample that cannot.
func (c ConfigurationCheck) isSufficient(answerCount int) bool {
	return c.isConfirmedBy(answerCount) || 2*answerCount > c.SampleCount && !c.isConfirmedBy(c.SampleCount)
}

func (r *Reader) recordConfigurationCheck(check ConfigurationCheck, answerCount int) {
	check.AnswerCount, check.IsConfirmed = answerCount, check.isConfirmedBy(answerCount)
	r.configurationCheck.Store(&check)
}

// GetConfigurationCheck returns the result of the last poll of ConfirmConfiguration or RequireConfiguration.
func (r *Reader) GetConfigurationCheck() (check ConfigurationCheck) {
	if last := r.configurationCheck.Load(); last != nil {
		check = *last
	}
	check.Version = r.GetNetwork().GetConfigurationVersion()
	return check
}
