package checkpoint

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MaxCommitteeCount bounds the ranges of a checkpoint. A further one displaces the oldest.
const MaxCommitteeCount = 256

// Committees is the section that lists the committee of each retained round. Nodes
// record it for key rotations; see certification.CommitteeRecorder.
type Committees struct {
	// Ranges ends with the checkpoint's round. It is empty until a publisher has described the rounds of format 1.
	Ranges round.CommitteeRanges
}

func (c *Committees) marshal(builder *cryptobyte.Builder) { builder.AddBytes(c.Ranges.Encode()) }

func (c *Committees) unmarshal(input *cryptobyte.String) bool {
	var err error
	c.Ranges, err = round.DecodeCommitteeRanges(*input)
	return err == nil && len(c.Ranges) <= MaxCommitteeCount && input.Skip(len(*input))
}

// extends reports whether c keeps every statement of earlier from its own first round on.
func (c *Committees) extends(earlier Committees) bool {
	if len(earlier.Ranges) == 0 || len(c.Ranges) == 0 {
		return len(earlier.Ranges) == 0
	}
	last := earlier.Ranges.GetLastRound()
	return slices.Equal(c.Ranges.Clip(1, last), earlier.Ranges.Clip(c.Ranges[0].First, last))
}

// hasRequiredRanges reports whether the ranges of c, which extends earlier, end with any new round, and lack
// only those that SetCommittees deletes.
func (c Contents) hasRequiredRanges(earlier Contents) bool {
	ranges, earlierRanges := c.Committees.Ranges, earlier.Committees.Ranges
	if len(earlierRanges) == 0 {
		return true
	}
	isStartKept := ranges[0].First <= max(earlierRanges[0].First, c.Retention.Floor) || len(ranges) == MaxCommitteeCount
	return isStartKept && (c.Round == earlier.Round || ranges.GetLastRound() == c.Round.Number)
}

func (c *Committees) truncate(last round.Number) Committees {
	return Committees{c.Ranges.Clip(1, last)}
}

// Contradicts reports whether c names another committee for the round of header.
func (c Committees) Contradicts(header *round.Header) bool {
	committee, isFound := c.Ranges.FindCommittee(header.Number)
	return isFound && committee != header.Term.Committee
}

// SetCommittees replaces the section by what ranges says about the decided rounds that have not expired.
func (c *Contents) SetCommittees(ranges round.CommitteeRanges) {
	ranges = ranges.Clip(1, c.Round.Number)
	for len(ranges) > MaxCommitteeCount || len(ranges) > 1 && ranges[1].First <= c.Retention.Floor {
		ranges = ranges[1:]
	}
	c.Committees.Ranges = ranges
}

// IsActing reports whether c shows that a committee may certify the round with this number.
// A round after c.Round belongs to the committee of c.Term, until a later checkpoint names another.
func (c Contents) IsActing(committee round.Hash, number round.Number) bool {
	if number > c.Round.Number {
		return committee == c.Term.Committee
	}
	listed, isFound := c.Committees.Ranges.FindCommittee(number)
	return isFound && listed == committee
}

// Supersedes reports whether p replaces known as the newest proof. Either may be nil. The later committee wins whatever
// the terms, because the voters of a retired one could commit in any higher term, with only the publisher key.
func (p *Proof) Supersedes(file *network.File, known *Proof) bool {
	if p == nil || known == nil {
		return p != nil
	}
	return !known.RetiresCommittee(file, p.Committee) && (p.RetiresCommittee(file, known.Committee) || p.Checkpoint.IsNewerThan(known.Checkpoint))
}

// RetiresCommittee reports whether p, which may be nil, shows that a later committee has succeeded committee.
func (p *Proof) RetiresCommittee(file *network.File, committee *membership.Committee) bool {
	return p != nil && committee.Version < p.Committee.Version && AreCommitteesOrdered(file, p.Checkpoint.Term.Configuration)
}

// AreCommitteesOrdered reports whether no base, launch or rotation of the registry key has followed the configuration
// with this version. After each of those, the versions of the registries may start lower.
func AreCommitteesOrdered(file *network.File, version uint64) bool {
	return version >= max(file.Base.Version, file.LaunchVersion) && file.GetRegistryKey(version).Equal(file.RegistryKey)
}
