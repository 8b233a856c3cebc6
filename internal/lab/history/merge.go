package history

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// CauseHostFailure is the Fault.Cause of faults that hit a whole real host.
const CauseHostFailure scenario.EventAction = "host_failure"

// Merge joins the shares that the hosts of one run wrote, on the clock of host
// 0, whose first share is required. A share that did not finish ends in a power
// loss of the host's nodes, and the nodes of a host without a share count as
// down from the start.
func Merge(shares []*History) (*History, error) {
	if len(shares) == 0 {
		return nil, errors.New("no share to merge")
	}
	merged := &History{Run: shares[0].Run}
	lists, lastRecords := merged.getLists(), make([]Host, len(shares))
	for index, share := range shares {
		if share.Run != merged.Run || len(share.Hosts) == 0 {
			return nil, fmt.Errorf("share %d has no \"host\" record or is from another run than share 1", index+1)
		}
		offset := share.Hosts[len(share.Hosts)-1].ClockOffset
		for _, source := range share.getLists() {
			source.writeAll(func(record Record) {
				shiftTimes(reflect.ValueOf(record), -offset)
				for _, list := range lists {
					list.addFrom(&record)
				}
			})
		}
		lastRecords[index] = share.Hosts[len(share.Hosts)-1]
	}
	merged.Hosts = nil
	slices.SortStableFunc(lastRecords, func(a, b Host) int { return int(a.End - b.End) })
	for hostIndex := range merged.Run.HostCount {
		merged.addHost(hostIndex, slices.DeleteFunc(slices.Clone(lastRecords), func(host Host) bool { return host.Index != hostIndex }))
	}
	if err := merged.validate(); err != nil {
		return nil, fmt.Errorf("the shares are incomplete or repeated, or lack that of host 0: %w", err)
	}
	return merged, nil
}

// addHost summarizes one host, given the last record of each of its shares.
func (h *History) addHost(hostIndex int, lastRecords []Host) {
	if len(lastRecords) == 0 {
		h.AddHostFault([]int{hostIndex}, Fault{Action: scenario.ActionKill})
		return
	}
	for _, last := range lastRecords {
		if !last.IsFinished {
			h.AddHostFault([]int{hostIndex}, Fault{At: last.End, End: last.End, Action: scenario.ActionPowerLoss})
		}
	}
	summary := lastRecords[len(lastRecords)-1]
	summary.LaunchedAt, summary.ReadyAt = lastRecords[0].LaunchedAt, lastRecords[0].ReadyAt
	h.Hosts = append(h.Hosts, summary)
}

// AddHostFault records fault for every node of the given hosts. Call Sort afterwards.
func (h *History) AddHostFault(hosts []int, fault Fault) {
	fault.Cause = CauseHostFailure
	for _, node := range h.Nodes {
		if slices.Contains(hosts, node.Host) {
			fault.Node = node.Index
			h.Faults = append(h.Faults, fault)
		}
	}
}

// shiftTimes adds offset to every Time that is not 0 and that value reaches,
// except those that are part of a node's reply.
func shiftTimes(value reflect.Value, offset time.Duration) {
	switch {
	case value.Kind() == reflect.Pointer && !value.IsNil():
		shiftTimes(value.Elem(), offset)
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			if value.Type().Field(index).Tag.Get("clock") != "node" {
				shiftTimes(value.Field(index), offset)
			}
		}
	case value.Type() == reflect.TypeFor[Time]() && !value.IsZero():
		value.SetInt(value.Int() + offset.Microseconds())
	}
}
