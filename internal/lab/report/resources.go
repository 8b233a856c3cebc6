package report

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
)

// Limits beyond which a run counts only for the promises.
const (
	maxHostCPU            = 0.85
	maxScale              = 8
	minHeadlineCustodians = 16
)

// PacketOverhead is the ratio of a full QUIC packet on the link to its stream data.
const PacketOverhead = 1308.0 / 1250

func (b *builder) addCustodians() {
	b.Custodians, b.LiveCustodians = make([]int, round.ColumnCount), make([]int, round.ColumnCount)
	var lastRelease history.Time
	if len(b.releases) > 0 {
		lastRelease = b.releases[len(b.releases)-1].At
	}
	for index := range b.nodes {
		node := &b.nodes[index]
		if node.Role != scenario.RoleMember {
			continue
		}
		isLive := node.isLive(lastRelease, lastRelease)
		for column := range custody.GetColumns(node.NodeID, node.GroupCount).All() {
			b.Custodians[column]++
			if isLive {
				b.LiveCustodians[column]++
			}
		}
	}
}

func (b *builder) addTraffic() {
	// streamBytes is the size of one column over all live rounds.
	var streamBytes float64
	for _, summary := range b.Rounds {
		streamBytes += float64(summary.RowCount * (round.CellBytes + b.ProofBytes))
	}
	var receivedBytes, usefulBytes, cpuSeconds, memberRounds float64
	b.BytesByType = map[string]float64{}
	for _, traffic := range b.history.Traffic {
		node := &b.nodes[traffic.Node]
		b.DroppedPacketCount += traffic.DroppedPacketCount
		if node.Role == scenario.RolePublisher {
			b.PublisherCopyCount += divide(float64(traffic.SentBytes), streamBytes*round.ColumnCount)
		}
		if !node.isUndisturbed() {
			continue
		}
		memberRounds += float64(len(b.releases))
		receivedBytes += float64(traffic.ReceivedBytes)
		usefulBytes += streamBytes * float64(min(round.ColumnCount, node.GroupCount+sampling.SampleCount))
		cpuSeconds += traffic.CPUSeconds
		for name, byteCount := range traffic.ReceivedByType {
			b.BytesByType[name] += float64(byteCount)
		}
	}
	otherBytes := receivedBytes
	for _, name := range slices.Sorted(maps.Keys(b.BytesByType)) {
		otherBytes -= b.BytesByType[name]
	}
	b.BytesByType["other"] = max(0, otherBytes)
	for name, byteCount := range b.BytesByType {
		b.BytesByType[name] = divide(byteCount, memberRounds)
	}
	b.ReceivedPerUsefulByte, b.MemberCPUSeconds = divide(receivedBytes, usefulBytes), divide(cpuSeconds, memberRounds)
}

func (b *builder) addUsage() {
	if len(b.releases) == 0 {
		return
	}
	start, sampleCount := b.releases[0].At, 0.0
	for _, sample := range b.history.Usage {
		if sample.At < start || !b.nodes[sample.Node].isHonestMember() {
			continue
		}
		seconds := sample.At.Sub(start).Truncate(b.Interval).Seconds()
		if len(b.Usage) == 0 || b.Usage[len(b.Usage)-1].Seconds != seconds {
			b.Usage, sampleCount = append(b.Usage, Usage{Seconds: seconds}), 0
		}
		usage := &b.Usage[len(b.Usage)-1]
		sampleCount++
		usage.MeanResidentBytes += (float64(sample.ResidentBytes) - usage.MeanResidentBytes) / sampleCount
		usage.MeanGoroutineCount += (float64(sample.GoroutineCount) - usage.MeanGoroutineCount) / sampleCount
		usage.MeanPeerCount += (float64(sample.PeerCount) - usage.MeanPeerCount) / sampleCount
		usage.MaxResidentBytes = max(usage.MaxResidentBytes, sample.ResidentBytes)
		usage.MaxGoroutineCount = max(usage.MaxGoroutineCount, sample.GoroutineCount)
		usage.MaxDescriptorCount = max(usage.MaxDescriptorCount, sample.DescriptorCount)
		usage.MaxDiskBytes = max(usage.MaxDiskBytes, sample.DiskBytes)
	}
}

func (b *builder) addBackfills() {
	var fetchedBytes, spareBytes float64
	for _, backfill := range b.history.Backfills {
		if node := &b.nodes[backfill.Node]; node.isHonestMember() {
			seconds := backfill.End.Sub(backfill.At).Seconds()
			b.Backfills.Count++
			b.Backfills.MissingBytes += backfill.MissingBytes
			b.Backfills.MaxSeconds = max(b.Backfills.MaxSeconds, seconds)
			fetchedBytes += float64(backfill.FetchedBytes)
			otherBytes := max(0, float64(backfill.LinkBytes)-float64(backfill.FetchedBytes)*PacketOverhead)
			spareBytes += seconds*float64(node.DownlinkBitsPerSecond)/8 - otherBytes
		}
	}
	b.Backfills.FetchedPerMissingByte = divide(fetchedBytes, float64(b.Backfills.MissingBytes))
	b.Backfills.SpareDownlinkShare = divide(fetchedBytes*PacketOverhead, spareBytes)
}

func summarizeRequests[T any](records []T, getRequest func(T) history.Request) Requests {
	summary := Requests{Outcomes: map[string]int{}}
	var durations []Seconds
	for _, record := range records {
		request := getRequest(record)
		summary.Outcomes[request.Outcome]++
		if request.Outcome == history.OutcomeOK {
			durations = append(durations, Seconds(request.End.Sub(request.At).Seconds()))
		}
	}
	summary.Seconds = NewDistribution(durations)
	return summary
}

func (b *builder) addRequests() {
	b.Reads = summarizeRequests(b.history.Reads, func(read history.Read) history.Request { return read.Request })
	b.Recoveries = summarizeRequests(b.history.Recoveries, func(recovery history.Recovery) history.Request { return recovery.Request })
	for _, ban := range b.history.Bans {
		if ban.Peer < 0 || b.nodes[ban.Peer].Behavior == scenario.BehaviorHonest {
			b.HonestBanCount++
		} else {
			b.HostileBanCount++
		}
	}
}

func (b *builder) addHosts() {
	peaks := map[int]float64{}
	for _, load := range b.history.HostLoads {
		peaks[load.Host], b.HostCPUPeak = max(peaks[load.Host], load.Peak), max(b.HostCPUPeak, load.Peak)
		if index := slices.IndexFunc(b.Rounds, func(r Round) bool { return r.Number == load.Round }); index >= 0 {
			b.Rounds[index].HostCPUPeak = max(b.Rounds[index].HostCPUPeak, load.Peak)
		}
	}
	launchedAt, lowestOffset, highestOffset := never, 0.0, 0.0
	for _, host := range b.history.Hosts {
		launchedAt = min(launchedAt, host.LaunchedAt)
	}
	for _, host := range b.history.Hosts {
		offset := host.ClockOffset.Seconds()
		b.Hosts = append(b.Hosts, Host{Index: host.Index, IsFinished: host.IsFinished, CoreCount: host.CoreCount, CPUPeak: peaks[host.Index], ClockOffsetSeconds: offset})
		b.ColdStartSeconds = max(b.ColdStartSeconds, host.ReadyAt.Sub(launchedAt).Seconds())
		lowestOffset, highestOffset = min(lowestOffset, offset), max(highestOffset, offset)
	}
	b.ClockErrorSeconds = highestOffset - lowestOffset
}

func (b *builder) addCaveats() {
	addCaveat := func(condition bool, format string, arguments ...any) {
		if condition {
			b.Caveats = append(b.Caveats, fmt.Sprintf(format, arguments...))
		}
	}
	addCaveat(b.HostCPUPeak > maxHostCPU, "host CPU peaked at %.0f%%, above %.0f%%", 100*b.HostCPUPeak, 100*maxHostCPU)
	addCaveat(b.Scale > maxScale, "scale %d is above %d", b.Scale, maxScale)
	custodianCount := b.MemberCount * custody.MinGroupCount / round.ColumnCount
	addCaveat(custodianCount < minHeadlineCustodians, "%d member custodians per column are fewer than %d", custodianCount, minHeadlineCustodians)
	addCaveat(slices.ContainsFunc(b.history.Hosts, func(host history.Host) bool { return host.ReadyAt == 0 }), "discovery had not finished at the warm-up")
	finishedCount := len(slices.DeleteFunc(slices.Clone(b.Hosts), func(host Host) bool { return !host.IsFinished }))
	addCaveat(b.Mode == history.ModeProcesses && finishedCount < b.HostCount, "only %d of %d hosts finished", finishedCount, b.HostCount)
}
