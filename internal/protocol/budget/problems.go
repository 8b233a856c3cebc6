package budget

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// ListProblems returns the problem of the traffic budget, if there is one.
func (t Traffic) ListProblems() []health.Problem {
	budget, used, end := units.FormatBytes(t.BudgetBytes), units.FormatBytes(t.UsedBytes), t.MonthEnd.Format(time.DateOnly)
	switch {
	case t.BudgetBytes > 0 && t.ForecastBytes > t.BudgetBytes:
		return []health.Problem{health.TrafficOverBudget.NewProblem(
			"Even without optional work, this month's traffic will be about %s by %s. %s are used, and traffic_budget is %s. The node still keeps and serves its columns.",
			units.FormatBytes(t.ForecastBytes), end, used, budget)}
	case t.IsLimited:
		return []health.Problem{health.TrafficLimited.NewProblem(
			"This node leaves optional uploads to others, to stay within traffic_budget until %s. %s of %s are used.", end, used, budget)}
	default:
		return nil
	}
}

// ListDiskProblems returns a problem if the store exceeds budgetBytes, which may be 0, or will grow to a requiredBytes that does.
func ListDiskProblems(budgetBytes, usedBytes, requiredBytes int64) []health.Problem {
	neededBytes := max(usedBytes, requiredBytes)
	if budgetBytes == 0 || neededBytes <= budgetBytes {
		return nil
	}
	return []health.Problem{health.DiskOverBudget.NewProblem(
		"The store needs %s at the recent round size. %s are used, and disk_budget is %s. The node still stores its columns.",
		units.FormatBytes(neededBytes), units.FormatBytes(usedBytes), units.FormatBytes(budgetBytes))}
}
