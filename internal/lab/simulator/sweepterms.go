package simulator

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// addTermFaults adds to two of three scenarios the faults that test terms,
// certificates and proofs. It has its own random stream.
func addTermFaults(seed uint64, base string) string {
	g := &generator{random: rand.New(rand.NewPCG(seed, 2))}
	if g.drawOneIn(3) {
		return base
	}
	g.addLine("min_rows = %d\nidentities = %q", choose(g, 0, 48, 48), choose(g, "random", "even", "even", "even"))
	g.text.WriteString(base)
	g.addLine("\n[publisher]\nstandbys = %d", choose(g, 0, 0, 1))
	if g.drawOneIn(4) {
		g.addLine("\n[[class]]\nname = \"dishonest\"\nshare = 0.05\nbehavior = %q", choose(g, scenario.BehaviorLie, scenario.BehaviorOverclaim))
	}
	if g.drawOneIn(6) && !strings.Contains(base, "[[release]]") {
		g.addLine("\n[[release]]\nrounds = [%d]\nbehavior = %q", 1+g.random.IntN(sweepRoundCount), scenario.ReleaseStarve)
	}
	for range 1 + g.random.IntN(2) {
		choose(g, g.addTriggeredFault, g.addTriggeredFault, g.addElectionFault, g.addPartitionedRestart, g.addStaleMajority)(1 + g.random.IntN(sweepRoundCount-4))
	}
	return g.text.String()
}

func (g *generator) drawOneIn(count int) bool { return g.random.IntN(count) == 0 }

// addOutage adds an event that ends after duration. keys has its other lines.
func (g *generator) addOutage(action scenario.EventAction, roundIndex int, duration string, keys ...string) {
	g.addLine("\n[[event]]\naction = %q\nround = %d\nduration = %q\n%s", action, roundIndex, duration, strings.Join(keys, "\n"))
	if action == scenario.EventOldDisk {
		g.addLine("age = %q", choose(g, "5s", "14s"))
	}
}

func (g *generator) chooseRestart() scenario.EventAction {
	return choose(g, scenario.EventPowerLoss, scenario.EventWipeDisk, scenario.EventOldDisk)
}

func (g *generator) chooseOutage() scenario.EventAction {
	return choose(g, g.chooseRestart(), g.chooseRestart(), choose(g, scenario.EventPause, scenario.EventPartition))
}

const (
	targetPublisher = `class = "publisher"`
	targetFull      = `class = "full"`
	targetMembers   = "share = 0.3\nkeep_custodian_share = 0.5"
)

func (g *generator) addTriggeredFault(roundIndex int) {
	signal := choose(g, scenario.SignalRelease, scenario.SignalAcceptance, scenario.SignalAcknowledgement, scenario.SignalAcknowledgement)
	trigger := fmt.Sprintf("trigger = %q\nafter = %q", signal, choose(g, "0s", "0s", "100ms"))
	for _, target := range choose(g, []string{targetPublisher}, []string{targetPublisher, targetFull}, []string{targetPublisher, targetMembers}) {
		g.addOutage(g.chooseOutage(), roundIndex, choose(g, "500ms", "14s", "40s"), trigger, target)
	}
}

// addElectionFault restarts the publisher, and hits it or the voters at the first grant.
func (g *generator) addElectionFault(roundIndex int) {
	g.addOutage(g.chooseRestart(), roundIndex, "1s", `offset = "4s"`, targetPublisher)
	action := choose(g, scenario.EventPowerLoss, scenario.EventWipeDisk, scenario.EventPause, scenario.EventPartition)
	g.addOutage(action, roundIndex, choose(g, "500ms", "14s"), `offset = "5s"`, `trigger = "grant"`, choose(g, targetPublisher, targetMembers))
}

// addPartitionedRestart raises the custody of some members, and restarts them
// while they reach only each other, and perhaps the publisher.
func (g *generator) addPartitionedRestart(roundIndex int) {
	custodians, side := fmt.Sprintf("columns = [%d, %d]", g.random.IntN(round.ColumnCount), g.random.IntN(round.ColumnCount)), fmt.Sprintf("side = \"%d\"", roundIndex)
	g.addLine("\n[[event]]\naction = \"custody_change\"\nround = %d\noffset = \"2s\"\ngroups = 24\n%s", roundIndex, custodians)
	for _, target := range choose(g, []string{custodians}, []string{custodians, targetPublisher}) {
		g.addOutage(scenario.EventPartition, roundIndex, "30s", `offset = "8s"`, side, target)
		g.addOutage(g.chooseRestart(), roundIndex+1, "3s", `offset = "2s"`, "partitioned = true", target)
	}
}

// addStaleMajority cuts off most members for two rounds, and then restarts the publisher among them.
func (g *generator) addStaleMajority(roundIndex int) {
	g.addOutage(scenario.EventPartition, roundIndex, "44s", `offset = "6s"`, `side = "stale"`, "share = 0.6")
	g.addOutage(scenario.EventPartition, roundIndex+2, "24s", `offset = "2s"`, `side = "stale"`, targetPublisher)
	g.addOutage(g.chooseRestart(), roundIndex+2, "2s", `offset = "2s"`, "partitioned = true", targetPublisher)
}
