package checkpoint

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MaxContinuationCount bounds the Continuations of a checkpoint. A further one is not recorded.
const MaxContinuationCount = 256

// Continuation states that the chain has kept more rounds than the update of a launch names. That update is signed
// before the launch is confirmed, and the old chain continues under it if the absent nodes return instead.
type Continuation struct {
	// LaunchVersion is the version of the update.
	LaunchVersion uint64
	// LastRound and ParentVersion replace its network.Change.LaunchRound and LaunchParentVersion.
	LastRound     round.Number
	ParentVersion uint64
}

// Continuations is the section from which an archive learns which of its rounds a launch has not given up.
// It ascends by LaunchVersion, and never expires.
type Continuations []Continuation

// ContinueUnder returns c with the Continuation of the last launch of file, if c precedes that launch and decides more rounds.
func (c Contents) ContinueUnder(file *network.File) Contents {
	if c.Term.Configuration < file.LaunchVersion && c.Round.Number > file.LaunchRound && len(c.Continuations) < MaxContinuationCount {
		c.Continuations = append(slices.Clip(c.Continuations), Continuation{file.LaunchVersion, c.Round.Number, c.Term.Configuration})
	}
	return c
}

// Contradicts reports whether c takes the round of header for one from before a launch that header follows.
func (c Continuations) Contradicts(header *round.Header) bool {
	return slices.ContainsFunc(c, func(continued Continuation) bool {
		return header.Number <= continued.LastRound && header.Term.Configuration >= continued.LaunchVersion
	})
}

// hasValidContinuations reports whether c keeps the continuations of earlier, and adds none for a round of earlier that may follow
// the launch. The headers of later rounds need Continuations.Contradicts. One that names the round of earlier may
// be replaced, because a term's first checkpoint need not be committed.
func (c Contents) hasValidContinuations(earlier Contents) bool {
	last, isContinued := earlier.Round.Number, false
	for _, continued := range earlier.Continuations {
		if continued.LastRound == last {
			isContinued = true
		} else if !slices.Contains(c.Continuations, continued) {
			return false
		}
	}
	return !slices.ContainsFunc(c.Continuations, func(added Continuation) bool {
		precedesLaunch := added.LastRound > last || added.LastRound == last && (isContinued || earlier.Term.Configuration < added.LaunchVersion)
		isCounted := added.LastRound < c.FirstRound || c.CountsRound(added.LastRound)
		return !slices.Contains(earlier.Continuations, added) && (!precedesLaunch || !isCounted || added.LaunchVersion > c.Term.Configuration)
	})
}

func (c *Continuations) truncate(last round.Number) (truncated Continuations) {
	for _, continued := range *c {
		continued.LastRound = min(continued.LastRound, last)
		truncated = append(truncated, continued)
	}
	return truncated
}

func (c *Continuations) marshal(builder *cryptobyte.Builder) {
	for _, continued := range *c {
		builder.AddUint64(continued.LaunchVersion)
		builder.AddUint64(continued.LastRound)
		builder.AddUint64(continued.ParentVersion)
	}
}

func (c *Continuations) unmarshal(input *cryptobyte.String) bool {
	for previousVersion := uint64(0); !input.Empty(); {
		var continued Continuation
		if !input.ReadUint64(&continued.LaunchVersion) || !input.ReadUint64(&continued.LastRound) || !input.ReadUint64(&continued.ParentVersion) ||
			continued.LaunchVersion <= max(previousVersion, continued.ParentVersion) || len(*c) == MaxContinuationCount {
			return false
		}
		*c, previousVersion = append(*c, continued), continued.LaunchVersion
	}
	return true
}
