package reader

// ConfigurationCheck says how well a client knows that it has every key revocation.
type ConfigurationCheck struct {
	// Version is that of the newest update that the client has.
	Version uint64 `json:"version"`
	// IsConfirmed is set if the answers stand for more than half of the registered members.
	IsConfirmed bool `json:"confirmed"`
	// AnswerCount of a random sample of SampleCount nodes had no further update. The sample was drawn from
	// the KnownCount nodes with an address. MemberCount is the size of the signed registry, or 0 if none arrived.
	AnswerCount int `json:"answer_count"`
	SampleCount int `json:"sample_count"`
	KnownCount  int `json:"known_count"`
	MemberCount int `json:"member_count"`
}

// newConfigurationCheck describes a poll of sampleCount of knownCount nodes, before any answer.
func (r *Reader) newConfigurationCheck(sampleCount, knownCount int) ConfigurationCheck {
	check := ConfigurationCheck{SampleCount: sampleCount, KnownCount: knownCount}
	if registry := r.getRegistry(); registry != nil {
		check.MemberCount = len(registry.ListMembers())
	}
	return check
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
