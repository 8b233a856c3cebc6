package simulator

import "math/rand/v2"

// FirstSlowLinkSeed is the lowest seed that can have reordering and a class of slow links.
// Tests and the journal name lower seeds, whose scenarios must not change.
const FirstSlowLinkSeed = 1_000_000

// GenerateScenarioWithLinks returns GenerateScenario(seed) with random conditions on the link
// "home". They have a random stream of their own, so the fault schedule is the same.
func GenerateScenarioWithLinks(seed uint64) string {
	g := &generator{random: rand.New(rand.NewPCG(seed, 'L'))}
	g.addLine("\n[link.home]\nuplink_mbit = 25\ndownlink_mbit = 25")
	for _, line := range []string{
		`nat = { port_preserving = 0.6, symmetric = 0.1 }`,
		`burst_loss = { every = "30s", duration = "100ms", loss = 0.5 }`,
		`rate_variation = { every = "30s", min_factor = 0.6 }`,
		`cross_traffic = [
  { kind = "burst", direction = "down", mbit = 12, every = "10s", duration = "1s" },
  { kind = "tcp", direction = "down", every = "120s", duration = "5s" },
  { kind = "tcp", direction = "up", every = "120s", duration = "5s" },
]`,
	} {
		if g.random.IntN(4) == 0 {
			g.addLine("%s", line)
		}
	}
	if seed >= FirstSlowLinkSeed {
		g.addSlowLinks()
	}
	return GenerateScenario(seed) + g.text.String()
}

// addSlowLinks continues the table of the link "home". Each link keeps the capacity
// for a round within half of the interval.
func (g *generator) addSlowLinks() {
	g.addLine("%s", choose(g, "", "", `reordering = { share = 1, delay = "3ms" }`, `reordering = { share = 0.1, delay = "20ms" }`))
	if g.random.IntN(4) == 0 {
		g.addLine("rate_change = [\n  { round = %d, offset = \"-1s\", uplink_mbit = %d, downlink_mbit = %d },",
			2+g.random.IntN(3), choose(g, 6, 25), choose(g, 6, 12))
		g.addLine("  { round = 6, uplink_mbit = 25, downlink_mbit = 25 },\n]")
	}
	if g.random.IntN(2) == 0 {
		return
	}
	g.addLine("\n[[class]]\nname = \"slow\"\nshare = 0.1\nlink = \"slow\"")
	g.addLine("\n[link.slow]\nuplink_mbit = %v\ndownlink_mbit = %d\nqueue = %q",
		choose(g, 1.5, 2.5, 5), choose(g, 12, 24), choose(g, "100ms", "300ms", "700ms"))
	g.addLine("cross_traffic = [%s]", choose(g, "",
		`{ kind = "tcp", direction = "up" }`,
		`{ kind = "tcp", direction = "down" }`,
		`{ kind = "burst", direction = "down", mbit = 10, every = "12s", duration = "4s" }`))
}
