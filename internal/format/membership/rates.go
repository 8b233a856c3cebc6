package membership

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

// rateSampleSize members, those with the lowest node IDs, always state their rates.
const rateSampleSize = 256

// TypicalRates are the medians of the rates that a sample of records states, in bits per second.
type TypicalRates struct {
	// Uplink and Downlink are 0 if no record of the sample states its rates.
	Uplink, Downlink int64
	// IsRepresentative is set if a third of the sample or more state their rates.
	IsRepresentative bool
}

func findTypicalRates(sample []*Record) TypicalRates {
	var uplinks, downlinks []int64
	for _, record := range sample {
		if !record.HasTypicalRates {
			uplinks, downlinks = append(uplinks, record.UplinkBitsPerSecond), append(downlinks, record.getDownlink())
		}
	}
	typical := TypicalRates{IsRepresentative: 3*len(uplinks) >= len(sample)}
	if len(uplinks) > 0 {
		slices.Sort(uplinks)
		slices.Sort(downlinks)
		typical.Uplink, typical.Downlink = uplinks[len(uplinks)/2], downlinks[len(downlinks)/2]
	}
	return typical
}

// getDownlink substitutes the uplink in a record of version 1, which has no downlink.
func (r *Record) getDownlink() int64 { return cmp.Or(r.DownlinkBitsPerSecond, r.UplinkBitsPerSecond) }

// IsInRateSample reports whether id is one of the members that define the typical rates.
func (r *Registry) IsInRateSample(id identity.NodeID) bool {
	members := r.ListMembers()
	return len(members) <= rateSampleSize || id.Compare(members[rateSampleSize].NodeID) < 0
}

func (d *Directory) indexRates() {
	sample := slices.Clone(d.records[:min(len(d.records), rateSampleSize)])
	d.memberRates = findTypicalRates(slices.DeleteFunc(sample, (*Record).IsFullCustody))
	d.fullCustodyRates = findTypicalRates(d.fullCustody)
}

// GetMemberRates returns the typical rates of a member without full custody.
func (d *Directory) GetMemberRates() TypicalRates { return d.memberRates }

// GetFullCustodyRates returns the typical rates of a full-custody node.
func (d *Directory) GetFullCustodyRates() TypicalRates { return d.fullCustodyRates }

// getSubstituteRates returns the rates that replace those in record, or the zero value.
func (d *Directory) getSubstituteRates(record *Record) TypicalRates {
	switch {
	case !record.HasTypicalRates || record.IsPublisher:
		return TypicalRates{}
	case record.IsFullCustody():
		return d.fullCustodyRates
	default:
		return d.memberRates
	}
}

// GetUplink returns the uplink that record stands for, in bits per second.
func (d *Directory) GetUplink(record *Record) int64 {
	return cmp.Or(d.getSubstituteRates(record).Uplink, record.UplinkBitsPerSecond)
}

// GetDownlink returns the downlink that record stands for, in bits per second.
func (d *Directory) GetDownlink(record *Record) int64 {
	return cmp.Or(d.getSubstituteRates(record).Downlink, record.getDownlink())
}
