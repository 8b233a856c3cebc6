package main

import (
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
)

// networkProfile is what a network carries if every round is full, and what its smallest member needs for that.
type networkProfile struct {
	bytesPerSecond int64
	member         node.Resources
}

func computeProfile(file *network.File) (networkProfile, error) {
	codec, err := schemes.New(file.Scheme)
	if err != nil {
		return networkProfile{}, err
	}
	return networkProfile{
		bytesPerSecond: int64(float64(file.MaxRows*round.RowPayloadBytes) / file.Interval.Seconds()),
		member:         node.EstimateResources(file.Parameters, codec.ProofBytes(), custody.MinGroupCount, false),
	}, nil
}

// addFields returns fields with those of the profile.
func (p networkProfile) addFields(fields map[string]any) map[string]any {
	fields["bytes_per_second"], fields["member_link_mbit"] = p.bytesPerSecond, p.member.GetLinkMbit()
	fields["member_disk_bytes"], fields["member_monthly_traffic_bytes"] = p.member.DiskBytes, p.member.MonthlyTrafficBytes
	return fields
}

func (p networkProfile) formatLines() string {
	return fmt.Sprintf("Throughput:       up to %s/s\nSmallest member:  up to %s of disk, a steady %.1f Mbit/s each way, and %s of traffic a month\n",
		units.FormatBytes(p.bytesPerSecond), units.FormatBytes(p.member.DiskBytes), p.member.GetLinkMbit(), units.FormatBytes(p.member.MonthlyTrafficBytes))
}
