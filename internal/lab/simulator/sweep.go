package simulator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

const (
	sweepRoundCount    = 8
	sweepMaxEventCount = 6
)

// GenerateScenario returns the text of a small scenario with a random network and
// fault schedule. At its end, half of each column's custodians are up.
func GenerateScenario(seed uint64) string {
	return addTermFaults(seed, generateBaseScenario(seed))
}

func generateBaseScenario(seed uint64) string {
	g := &generator{random: rand.New(rand.NewPCG(seed, 0))}
	g.addLine("description = \"Random fault schedule %d.\"\nseed = %d", seed, seed)
	g.addLine("dissemination = %q\nscheme = %q", choose(g, "forest", "forest", "pull"), choose(g, "kzg", "sha256"))
	g.addLine("members = %d\nrounds = %d\nscale = 8", choose(g, 48, 64, 96), sweepRoundCount)
	g.addLine("preloaded_rounds = %d\nretention_rounds = %d", choose(g, 0, 3, 10), choose(g, 4, 1000))
	g.addLine("\n[link.poor]\nuplink_mbit = 10\ndownlink_mbit = 25\nqueue = \"300ms\"\njitter = \"2ms\"\nloss = 0.005")
	fullCount := choose(g, 0, 1, 2, 2)
	g.addLine("\n[full_custody]\ncount = %d", fullCount)
	if g.random.IntN(2) == 0 {
		g.addLine("\n[[class]]\nname = \"poor\"\nshare = 0.2\nlink = \"poor\"")
	}
	if g.random.IntN(3) == 0 {
		g.addLine("\n[[class]]\nname = \"hostile\"\nshare = 0.1\nbehavior = %q", choose(g, "corrupt", "stall", "silent", "flood"))
	}
	for range 1 + g.random.IntN(sweepMaxEventCount) {
		g.addEvent()
	}
	if g.random.IntN(3) == 0 {
		g.addRelease()
	}
	g.addLine("\n[link.client]\nuplink_mbit = 25\ndownlink_mbit = 25")
	g.addLine("\n[[clients]]\nprotocol = \"peer\"\nlink = \"client\"\ncount = 2\nrate = 2\nround_skew = 1")
	return g.text.String()
}

// RunText simulates the text of a scenario file on one core.
func RunText(ctx context.Context, text string) (*Result, error) {
	file, err := scenario.Parse("sweep.toml", []byte(text))
	if err != nil {
		return nil, err
	}
	plan, err := file.Resolve(scenario.Overrides{})
	if err != nil {
		return nil, err
	}
	return Run(ctx, plan, Options{WorkerCount: 1})
}

type generator struct {
	random *rand.Rand
	text   strings.Builder
}

func (g *generator) addLine(format string, arguments ...any) {
	fmt.Fprintf(&g.text, format+"\n", arguments...)
}

func choose[T any](g *generator, options ...T) T { return options[g.random.IntN(len(options))] }

func (g *generator) addEvent() {
	action := choose(g, scenario.EventKill, scenario.EventPause, scenario.EventRestart, scenario.EventPowerLoss, scenario.EventWipeDisk,
		scenario.EventOldDisk, scenario.EventBitFlip, scenario.EventFullDisk, scenario.EventSlowDisk, scenario.EventPartition,
		scenario.EventAddressChange, scenario.EventClockError, scenario.EventCustodyChange, scenario.EventCustodyChange,
		scenario.EventJoin, scenario.EventLeave)
	// Most offsets fall inside the confirmation of a round.
	offsetMilliseconds := g.random.IntN(choose(g, 1, 300, 1500, 12000))
	g.addLine("\n[[event]]\naction = %q\nround = %d\noffset = \"%dms\"", action, 1+g.random.IntN(sweepRoundCount-1), offsetMilliseconds)
	class := choose(g, "", "", "", "", "full", "publisher")
	if class == "" || action == scenario.EventJoin || action == scenario.EventLeave || action == scenario.EventCustodyChange {
		g.addLine("share = %v\nkeep_custodian_share = 0.5", choose(g, 0.05, 0.1, 0.2, 0.4))
	} else {
		g.addLine("class = %q", class)
	}
	if isPermanent := action == scenario.EventKill && g.random.IntN(2) == 0; !isPermanent {
		g.addLine("duration = %q", choose(g, "500ms", "3s", "14s", "40s"))
	}
	if action != scenario.EventPartition && g.random.IntN(3) == 0 {
		g.addLine("spread = %q", choose(g, "1s", "20s"))
	}
	switch action {
	case scenario.EventOldDisk:
		g.addLine("age = %q", choose(g, "5s", "30s"))
	case scenario.EventBitFlip:
		g.addLine("bits = %d", choose(g, 1, 20))
	case scenario.EventSlowDisk:
		g.addLine("delay = %q", choose(g, "50ms", "500ms"))
	case scenario.EventClockError:
		g.addLine("clock_error = %q", choose(g, "-720h", "-30s", "30s", "720h"))
	case scenario.EventCustodyChange:
		g.addLine("groups = %d\nmethod = %q", choose(g, 8, 12, 16, 32), choose(g, "api", "stake", "config"))
		if g.random.IntN(2) == 0 {
			g.addLine("every = \"20s\"")
		}
	}
}

func (g *generator) addRelease() {
	behavior := choose(g, scenario.ReleaseWithhold, scenario.ReleaseWithhold, scenario.ReleaseSelective, scenario.ReleaseEquivocate)
	g.addLine("\n[[release]]\nrounds = [%d]\nbehavior = %q", 1+g.random.IntN(sweepRoundCount), behavior)
	switch behavior {
	case scenario.ReleaseWithhold:
		g.addLine("column_count = %d\nreveal_after = %q", choose(g, 40, 63, 64, 100), choose(g, "0s", "0s", "20s"))
	case scenario.ReleaseEquivocate:
		g.addLine("second_header_after = %q", choose(g, "0s", "200ms", "3s"))
	}
}
