package registrar

import (
	"context"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// waveCellCount cells are read from each member, to find those that are backfilling.
const waveCellCount = 8

// Wave is the number of nodes that can be admitted now.
//
// A member is settled if it is up and has its columns. Seals need most custodians, and a new member counts as
// down for old rounds until it has backfilled them. So a wave leaves at least two settled members for each other one.
type Wave struct {
	Size int `json:"size"`
	// Awaited says what must happen first, if Size is 0.
	Awaited string `json:"awaited,omitempty"`
	// Seatable lists the checked members that are up and are not publishers.
	Seatable []identity.NodeID `json:"seatable"`
}

// assessWave audits sampleCount random members, or all with 0. The registrar must have contacted the network.
func (r *Registrar) assessWave(ctx context.Context, sampleCount int) (Wave, error) {
	if !r.isLaunched() { // No round depends on the members yet.
		return Wave{Size: membership.MaxMemberCount}, nil
	}
	source, err := openReader(ctx, r.Network, dialTimeout)
	if err != nil {
		return Wave{}, err
	}
	defer source.Close()
	result, err := source.Audit(ctx, reader.AuditOptions{CellCount: waveCellCount, SampleCount: sampleCount})
	if err != nil {
		return Wave{Awaited: fmt.Sprintf("The audit has failed: %v.", err)}, ctx.Err()
	}
	return computeWave(result), nil
}

func computeWave(result reader.Audit) (wave Wave) {
	var settledCount, unsettledCount, unstartedCount, uncheckedCount int
	for _, entry := range result.Roster {
		switch {
		case !entry.IsChecked():
			uncheckedCount++
		case entry.IsSettled():
			settledCount++
		case entry.Role == "":
			unstartedCount++
		default:
			unsettledCount++
		}
		if entry.IsUp() && entry.Role != "publisher" {
			wave.Seatable = append(wave.Seatable, entry.NodeID)
		}
	}
	// The unchecked members are taken to be like the checked ones that have started.
	estimatedCount := uncheckedCount * settledCount / max(1, settledCount+unsettledCount)
	settledCount, unsettledCount = settledCount+estimatedCount, unsettledCount+unstartedCount+uncheckedCount-estimatedCount
	for _, risk := range result.Risks {
		if risk.IsLost() {
			wave.Awaited = risk.Message + " " + risk.Remedy
			return wave
		}
	}
	if pending := result.Committee.PendingVersion; pending > 0 {
		wave.Awaited = fmt.Sprintf("The committee of registry version %d has not taken over. If this lasts, run 'colonnade registry committee --reseat'.", pending)
	} else if wave.Size = max(0, settledCount/2-unsettledCount); wave.Size == 0 {
		wave.Awaited = fmt.Sprintf("%d of %d members are backfilling, down or failing. 'colonnade audit' names them; wait for them, or remove those that have left.",
			unsettledCount, settledCount+unsettledCount)
	}
	return wave
}
