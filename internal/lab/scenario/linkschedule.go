package scenario

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
)

// maxLinkChangeCount bounds the expected length of all links' schedules together.
const maxLinkChangeCount = 10_000_000

// resolveLinks draws the NAT and the schedule of every node and client.
func (f *File) resolveLinks(plan *Plan) error {
	var links []*Link
	for index := range plan.Nodes {
		plan.Nodes[index].Link.Schedule.PingEnd = plan.End
		links = append(links, &plan.Nodes[index].Link)
	}
	for index := range plan.Clients {
		links = append(links, &plan.Clients[index].Link)
	}
	changeCount := 0.0
	for _, link := range links {
		changeCount += f.Links[link.Name].estimateChangeCount(plan.WarmUp + plan.End)
		if changeCount > maxLinkChangeCount {
			return f.source.newError("link."+link.Name, "brings the links to more than %d changes; raise its values of every", maxLinkChangeCount)
		}
	}
	for index, link := range links {
		builder := scheduleBuilder{file: f, plan: plan, profile: f.Links[link.Name], random: plan.NewRandom("link", index)}
		link.NAT = builder.profile.NAT.drawKind(builder.random)
		builder.addFaults(index)
		link.Schedule.Changes = builder.buildChanges(link.Profile)
		plan.HasNAT = plan.HasNAT || link.NAT != access.NATNone
	}
	if !slices.ContainsFunc(plan.Nodes, func(node Node) bool { return node.Link.NAT == access.NATNone && !node.IsAbsent }) {
		return f.source.newError("link."+links[PublisherIndex].Name+".nat", "leaves no node with a public address for bootstrapping and relaying")
	}
	return nil
}

func (p LinkProfile) estimateChangeCount(duration time.Duration) float64 {
	countStarts := func(every Duration) float64 { return float64(duration) / float64(cmp.Or(every.Duration, maxDuration)) }
	count := float64(len(p.RateChanges))
	if p.RateVariation != nil {
		count += countStarts(p.RateVariation.Every)
	}
	if p.BurstLoss != nil {
		count += 2 * countStarts(p.BurstLoss.Every)
	}
	for _, traffic := range p.CrossTraffic {
		count += 2 * countStarts(traffic.Every)
	}
	return count
}

func (s NATShares) drawKind(random *rand.Rand) access.NAT {
	draw := random.Float64()
	switch {
	case draw < s.Symmetric:
		return access.NATSymmetric
	case draw < s.Symmetric+s.PortPreserving:
		return access.NATPortPreserving
	default:
		return access.NATNone
	}
}

// directionState is one direction of a link at some time, before scaling.
type directionState struct {
	mbit float64
	// burstBitsPerSecond is scaled.
	burstBitsPerSecond int64
	flowCount          int64
}

// transition changes the state of a scheduleBuilder at a time.
type transition struct {
	at    time.Duration
	apply func()
}

// scheduleBuilder merges the independent processes of one link into one schedule.
type scheduleBuilder struct {
	file        *File
	plan        *Plan
	profile     LinkProfile
	random      *rand.Rand
	transitions []transition

	// The transitions write these fields.
	uplink, downlink      directionState
	rateFactor, burstLoss float64
	faultFactor           float64
}

// buildChanges returns the changes of a link whose scaled rates are those of base.
func (b *scheduleBuilder) buildChanges(base access.Profile) (changes []access.Change) {
	b.uplink.mbit, b.downlink.mbit, b.rateFactor = b.profile.UplinkMbit, b.profile.DownlinkMbit, 1
	b.addRateTransitions()
	if burst := b.profile.BurstLoss; burst != nil {
		b.addRecurrence(burst.Recurrence, func(sign int64) { b.burstLoss = max(0, float64(sign)*burst.Loss) })
	}
	for _, traffic := range b.profile.CrossTraffic {
		b.addCrossTraffic(traffic)
	}
	getLoad := func(state directionState, baseBitsPerSecond int64, baseMbit float64) access.Load {
		return access.Load{
			BitsPerSecond:      max(1, int64(float64(baseBitsPerSecond)*state.mbit/baseMbit*b.rateFactor*b.faultFactor)),
			BurstBitsPerSecond: state.burstBitsPerSecond, HasTCPFlow: state.flowCount > 0,
		}
	}
	slices.SortStableFunc(b.transitions, func(a, b transition) int { return cmp.Compare(a.at, b.at) })
	for _, next := range b.transitions {
		next.apply()
		changes = append(changes, access.Change{At: next.at, Conditions: access.Conditions{
			Uplink:               getLoad(b.uplink, base.UplinkBitsPerSecond, b.profile.UplinkMbit),
			Downlink:             getLoad(b.downlink, base.DownlinkBitsPerSecond, b.profile.DownlinkMbit),
			BurstLossProbability: b.burstLoss,
		}})
	}
	return changes
}

// addTransition ignores a time after the plan's end.
func (b *scheduleBuilder) addTransition(at time.Duration, apply func()) {
	if at <= b.plan.End {
		b.transitions = append(b.transitions, transition{at, apply})
	}
}

func (b *scheduleBuilder) drawDuration(mean time.Duration) time.Duration {
	return time.Duration(b.random.ExpFloat64() * float64(mean))
}

// addFaults adds the slow_link faults of a node.
func (b *scheduleBuilder) addFaults(node int) {
	b.faultFactor = 1
	for _, fault := range b.plan.Faults {
		if fault.Action == ActionSlowLink && slices.Contains(fault.Nodes, node) {
			b.addTransition(fault.At, func() { b.faultFactor = fault.RateFactor })
		}
	}
}

func (b *scheduleBuilder) addRateTransitions() {
	for _, change := range b.profile.RateChanges {
		b.addTransition(time.Duration(change.Round-1)*b.plan.Interval+change.Offset.Duration, func() {
			b.uplink.mbit, b.downlink.mbit = cmp.Or(change.UplinkMbit, b.uplink.mbit), cmp.Or(change.DownlinkMbit, b.downlink.mbit)
		})
	}
	if variation := b.profile.RateVariation; variation != nil {
		for at := -b.plan.WarmUp; at < b.plan.End; at += b.drawDuration(variation.Every.Duration) {
			factor := variation.MinFactor + (1-variation.MinFactor)*b.random.Float64()
			b.addTransition(at, func() { b.rateFactor = factor })
		}
	}
}

func (b *scheduleBuilder) addCrossTraffic(traffic CrossTraffic) {
	state := &b.downlink
	if traffic.Direction == directionUp {
		state = &b.uplink
	}
	b.addRecurrence(traffic.Recurrence, func(sign int64) {
		if traffic.Kind == crossTCP {
			state.flowCount += sign
		} else {
			state.burstBitsPerSecond += sign * b.file.scaleRate(traffic.Mbit)
		}
	})
}

// addRecurrence has toggle called with 1 at each start and with -1 at each end.
// The process is stationary from the warm-up's start, and off after the plan's end.
func (b *scheduleBuilder) addRecurrence(recurrence Recurrence, toggle func(sign int64)) {
	meanOn, meanOff := recurrence.Duration.Duration, recurrence.Every.Duration-recurrence.Duration.Duration
	start := -b.plan.WarmUp
	if b.random.Float64()*float64(meanOn+meanOff) > float64(meanOn) {
		start += b.drawDuration(meanOff)
	}
	for start < b.plan.End {
		end := b.plan.End
		if meanOff > 0 {
			end = min(end, start+b.drawDuration(meanOn))
		}
		b.addTransition(start, func() { toggle(1) })
		b.addTransition(end, func() { toggle(-1) })
		start = end + b.drawDuration(meanOff)
	}
}
