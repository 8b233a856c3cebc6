package round

// updateDelayRounds allows for the rounds between the signing of an update and its arrival at a node.
const updateDelayRounds = 64

// GetFirstRetainedRound returns the first round that no node may have pruned when newest is
// the newest. A window that an update has lengthened does not bring pruned rounds back.
func (p Parameters) GetFirstRetainedRound(newest Number) Number {
	first := newest - min(newest, p.GetWindowRounds(newest)) + 1
	if count := len(p.EarlierConfigurations); count > 0 {
		previous := p.EarlierConfigurations[count-1]
		p.RetentionRounds, p.EarlierConfigurations = previous.RetentionRounds, p.EarlierConfigurations[:count-1]
		first = max(first, p.GetFirstRetainedRound(min(newest, previous.EndRound+updateDelayRounds)))
	}
	return first
}
