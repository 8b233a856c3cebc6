package workload

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// RecoveryTarget is an acknowledged reference or, without one, the data of a round.
type RecoveryTarget struct {
	Release   history.Release
	reference round.Reference
}

// IsAcknowledged reports whether the target is an acknowledged reference.
func (t RecoveryTarget) IsAcknowledged() bool { return t.reference != round.Reference{} }

// GetReference returns what to fetch.
func (t RecoveryTarget) GetReference(run *history.Run) round.Reference {
	if t.IsAcknowledged() {
		return t.reference
	}
	return GetRoundReference(run, &t.Release)
}

// ListRecoveryTargets covers those of releases that are acknowledged, or of which 64 or
// more columns were released, oldest first. acknowledged has references by their first round.
func ListRecoveryTargets(
	plan *scenario.Plan, releases []history.Release, acknowledged map[round.ID][]round.Reference,
) (targets []RecoveryTarget) {
	for _, release := range releases {
		references := acknowledged[release.GetID()]
		for index, reference := range references {
			if !slices.Contains(references[:index], reference) {
				targets = append(targets, RecoveryTarget{release, reference})
			}
		}
		hasData := release.Variant == 0 && (release.Term.IsZero() || len(release.Parts) > 0)
		if len(references) == 0 && hasData && !release.IsInterrupted &&
			plan.GetRound(release.Round).ColumnLimit >= round.DataColumnCount {
			targets = append(targets, RecoveryTarget{Release: release})
		}
	}
	slices.SortStableFunc(targets, func(a, b RecoveryTarget) int { return cmp.Compare(a.Release.Round, b.Release.Round) })
	return targets
}

// SelectFinalTargets returns the newest target, the oldest and then random ones, up to Checks.FinalRecoveries.
// It adds the last acknowledgement of each term, which the term's end put at the most risk.
func SelectFinalTargets(plan *scenario.Plan, targets []RecoveryTarget) (selected []RecoveryTarget) {
	if len(targets) == 0 || plan.Checks.FinalRecoveries == 0 {
		return nil
	}
	isSelected, lastAcknowledged := map[int]bool{}, map[round.Term]int{}
	for _, index := range append([]int{len(targets) - 1, 0}, plan.NewRandom("recovery", 1).Perm(len(targets))...) {
		if len(isSelected) < plan.Checks.FinalRecoveries {
			isSelected[index] = true
		}
		if term := targets[index].Release.Term; targets[index].IsAcknowledged() {
			lastAcknowledged[term] = max(lastAcknowledged[term], index)
		}
	}
	for index, target := range targets {
		if isSelected[index] || target.IsAcknowledged() && lastAcknowledged[target.Release.Term] == index {
			selected = append(selected, target)
		}
	}
	return selected
}
