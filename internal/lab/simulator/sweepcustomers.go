package simulator

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

const targetStandby = `class = "standby"`

// AddCustomer adds to a generated scenario a customer that retries, readers of its namespace, and
// the faults that test them: failovers, restored publishers and new registries. It has its own random stream.
func AddCustomer(seed uint64, base string) string {
	g := &generator{random: rand.New(rand.NewPCG(seed, 3))}
	hasFailover := g.drawOneIn(2)
	if hasFailover {
		base = strings.Replace(base, "standbys = 0", "standbys = 1", 1)
		if !strings.Contains(base, "standbys") {
			base += "\n[publisher]\nstandbys = 1\n"
		}
	}
	g.text.WriteString(base)
	g.addLine("\n[checks]\nsubmit_every = %q\nfinal_recoveries = 100", choose(g, "3s", "7s"))
	if hasFailover {
		g.addFailover(1 + g.random.IntN(sweepRoundCount-4))
	} else if g.drawOneIn(2) {
		offset := fmt.Sprintf("offset = \"%dms\"", g.random.IntN(12000))
		g.addOutage(scenario.EventOldDisk, 2+g.random.IntN(sweepRoundCount-4), "1s", offset, targetPublisher)
	}
	for range choose(g, 0, 0, 1, 2) {
		g.addRegistryChange()
	}
	return g.text.String()
}

// addFailover stops the leader until the standby has taken over, mostly between a release and its
// checkpoint. The standby may then fail, so that the first publisher leads again.
func (g *generator) addFailover(roundIndex int) {
	// The standby joins late, or it could win the first election.
	g.addLine("\n[[event]]\naction = \"join\"\nround = 1\noffset = \"-5s\"\ncount = 1\n%s", targetStandby)
	action := choose(g, scenario.EventPause, scenario.EventPause, g.chooseOutage())
	trigger := fmt.Sprintf("trigger = \"release\"\nafter = \"%dms\"", g.random.IntN(choose(g, 500, 1000, 1500, 12000)))
	g.addOutage(action, roundIndex, choose(g, "18s", "26s", "40s"), trigger, targetPublisher)
	if g.drawOneIn(2) {
		trigger = fmt.Sprintf("trigger = %q", choose(g, scenario.SignalRelease, scenario.SignalAcknowledgement))
		g.addOutage(g.chooseOutage(), roundIndex+choose(g, 3, 4), choose(g, "18s", "30s"), trigger, targetStandby)
	}
}

// addRegistryChange adds or removes members, which also changes the committee.
func (g *generator) addRegistryChange() {
	g.addLine("\n[[event]]\naction = %q\nmethod = \"registry\"", choose(g, scenario.EventJoin, scenario.EventLeave))
	g.addLine("round = %d\noffset = \"%dms\"", 1+g.random.IntN(sweepRoundCount-1), g.random.IntN(choose(g, 1500, 12000)))
	g.addLine("share = %v\nkeep_custodian_share = 0.5", choose(g, 0.03, 0.1, 0.25))
}
