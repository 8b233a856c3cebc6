package history

// GetRetentionStart returns the time from which a release's retention window runs. That is its own time, unless
// a deposed publisher sent it after a higher term had used its number. Such a round expires with that number.
func (h *History) GetRetentionStart(release *Release) Time {
	var start Time
	for index := range h.Releases {
		if other := &h.Releases[index]; other.Round == release.Round && other.At < release.At && other.Term.Compare(release.Term) > 0 {
			start = max(start, other.At)
		}
	}
	if start == 0 {
		return release.At
	}
	return start
}
