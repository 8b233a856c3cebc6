package round

import "slices"

// A wrong clock can date a lost update after the recovery that gave it up, so that its terms would outrank the recovery's.
// Each launch or committee replacement therefore has a random tag. The 40 random bits of a later term's nonce become
// that tag (16 bits), the short form of the previous recovery's tag or 0 (4), and 20 random bits.
const (
	termTagShift, parentTagShift = 24, 20
	shortTagMask                 = 1<<(termTagShift-parentTagShift) - 1
	// distinctTagCount is the number of earlier recoveries from whose short tags that of a new one differs.
	distinctTagCount = 8
)

// Recovery is a launch or a committee replacement that has a tag. Those of releases up to 0.6.0 have none.
type Recovery struct {
	Version uint64
	TermTag uint16
}

// IsTermTagNew reports whether the next recovery may have tag.
func (p Parameters) IsTermTagNew(tag uint16) bool {
	recent := p.Recoveries[max(0, len(p.Recoveries)-distinctTagCount):]
	return tag&shortTagMask != 0 && !slices.ContainsFunc(recent, func(earlier Recovery) bool { return (earlier.TermTag^tag)&shortTagMask == 0 })
}

// NewTermNonce returns the nonce for a term of the current configuration.
func (p Parameters) NewTermNonce(random uint64) uint64 { return newTaggedNonce(p.Recoveries, random) }

func newTaggedNonce(recoveries []Recovery, random uint64) uint64 {
	random &^= shortTagMask << parentTagShift
	if count := len(recoveries); count > 0 {
		random = uint64(recoveries[count-1].TermTag)<<termTagShift | random&(1<<parentTagShift-1)
		if count > 1 {
			random |= uint64(recoveries[count-2].TermTag&shortTagMask) << parentTagShift
		}
	}
	return NewSealingNonce(random)
}

// DescendsFromRecovery reports whether term belongs to a branch that has the last of p's recoveries up to term.Configuration.
// That includes the terms of a lost recovery that followed it, once a later one of p outranks them.
func (p Parameters) DescendsFromRecovery(term Term) bool {
	count := len(p.Recoveries)
	for count > 0 && p.Recoveries[count-1].Version > term.Configuration {
		count--
	}
	if count == 0 || term.Nonce == newTaggedNonce(p.Recoveries[:count], term.Nonce) {
		return true
	}
	isChild := uint16(term.Nonce>>parentTagShift)&shortTagMask == p.Recoveries[count-1].TermTag&shortTagMask
	return isChild && count < len(p.Recoveries) && !p.HasVersion(term.Configuration)
}
