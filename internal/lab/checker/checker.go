package checker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

// The values of history.Violation.Promise.
const (
	promiseNone = iota
	promiseAcceptance
	promiseServing
	promiseCustody
	promiseRebuilding
	promiseRecovery
	promiseAcknowledgement
)

// defaultInterval is the round interval for which the promises state their
// deadlines. A shorter interval does not shorten them.
const defaultInterval = 12 * time.Second

// Result is what the checker finds in a history.
type Result struct {
	// Violations is ordered by time. Repeated violations of one rule by one node
	// in one round are reported once, with their count.
	Violations   []history.Violation
	SkippedRules []history.SkippedRule
}

// Check applies all rules to a sorted history. An error means that the history is malformed.
func Check(recorded *history.History) (Result, error) {
	roundTime := max(recorded.Run.Interval, defaultInterval)
	return checkHistory(recorded, roundTime, roundTime)
}

// CheckAtOwnInterval is Check with storage deadlines that follow a shorter interval, which is more than
// the promises state. It is for tests whose simulations end before the promised deadlines.
func CheckAtOwnInterval(recorded *history.History) (Result, error) {
	return checkHistory(recorded, max(recorded.Run.Interval, defaultInterval), recorded.Run.Interval)
}

// checkHistory is Check with model.roundTime and model.storageRoundTime as parameters.
func checkHistory(recorded *history.History, roundTime, storageRoundTime time.Duration) (Result, error) {
	if err := validateHistory(recorded); err != nil {
		return Result{}, err
	}
	c := &checker{model: newModel(recorded, roundTime), repeatCounts: map[violationKey]int{}}
	c.storageRoundTime = storageRoundTime
	if err := c.computeColumnDigests(); err != nil {
		return Result{}, err
	}
	c.checkRun()
	c.checkAcceptance()
	c.checkServing()
	c.checkCustody()
	c.checkRebuilding()
	c.checkRecovery()
	c.checkAcknowledgement()
	c.checkListings()
	c.checkProgress()
	c.checkInventories()
	for index, key := range c.keys {
		if count := c.repeatCounts[key]; count > 1 {
			c.violations[index].Message += fmt.Sprintf(" (%d occurrences)", count)
		}
	}
	slices.SortStableFunc(c.violations, func(a, b history.Violation) int { return cmp.Compare(a.At, b.At) })
	return Result{Violations: c.violations, SkippedRules: c.skippedRules}, nil
}

type violationKey struct {
	node   *nodeModel
	number round.Number
	format string
}

type checker struct {
	*model
	// keys[i] is the key of violations[i].
	violations   []history.Violation
	keys         []violationKey
	repeatCounts map[violationKey]int
	skippedRules []history.SkippedRule
}

// addViolation records a violation. node is nil and number is 0 if none applies.
func (c *checker) addViolation(promise int, node *nodeModel, number round.Number, at history.Time, format string, arguments ...any) {
	key := violationKey{node, number, format}
	c.repeatCounts[key]++
	if c.repeatCounts[key] > 1 {
		return
	}
	violation := history.Violation{Promise: promise, Round: number, At: at, Message: fmt.Sprintf(format, arguments...)}
	if node != nil {
		violation.Node = node.Name
	}
	c.violations, c.keys = append(c.violations, violation), append(c.keys, key)
}

// skipRule records that rule was not applied to the rounds with numbers, or without any to the whole run.
func (c *checker) skipRule(rule, reason string, numbers ...round.Number) {
	index := slices.IndexFunc(c.skippedRules, func(other history.SkippedRule) bool {
		return other.Rule == rule && other.Reason == reason
	})
	if index < 0 {
		index, c.skippedRules = len(c.skippedRules), append(c.skippedRules, history.SkippedRule{Rule: rule, Reason: reason})
	}
	skipped := &c.skippedRules[index]
	for _, number := range numbers {
		if position, isListed := slices.BinarySearch(skipped.Rounds, number); !isListed {
			skipped.Rounds = slices.Insert(skipped.Rounds, position, number)
		}
	}
}

// validateHistory rejects the values that the model cannot represent. The
// history package has already validated the node indexes of a loaded file.
func validateHistory(recorded *history.History) error {
	run := recorded.Run
	if run.Interval <= 0 || run.RowCount < 1 || run.RowCount > round.RowCountLimit || run.RetentionRounds == 0 || run.StakePerGroup == 0 {
		return fmt.Errorf("run has interval %v, row_count %d, retention_rounds %d and stake_per_group %d, expected positive values and at most %d rows",
			run.Interval, run.RowCount, run.RetentionRounds, run.StakePerGroup, round.RowCountLimit)
	}
	if len(recorded.Nodes) == 0 {
		return errors.New("history has no node record")
	}
	var columns []int
	for _, read := range recorded.Reads {
		columns = append(columns, read.Column)
	}
	for _, disclosure := range recorded.Disclosures {
		columns = append(columns, disclosure.Column)
	}
	for _, release := range recorded.Releases {
		columns = append(columns, release.Columns...)
		if !hasValidPayload(release) {
			return fmt.Errorf("release of round %d has parts or an index that do not fit its %d rows", release.Round, release.RowCount)
		}
	}
	for _, submission := range recorded.Submissions {
		if submission.ByteCount < 0 || submission.ByteCount > maxPayloadBytes {
			return fmt.Errorf("submission %d has byte_count %d, expected 0 to %d", submission.Number, submission.ByteCount, maxPayloadBytes)
		}
	}
	if index := slices.IndexFunc(columns, isInvalidColumn); index >= 0 {
		return fmt.Errorf("a read, disclosure or release has column %d, expected 0 to %d", columns[index], round.ColumnCount-1)
	}
	return nil
}

const maxPayloadBytes = round.RowCountLimit * round.RowPayloadBytes

func hasValidPayload(release history.Release) bool {
	byteCount := len(release.Index)
	for _, part := range release.Parts {
		if min(part.Position, part.Length) < 0 || max(part.Position, part.Length) > maxPayloadBytes {
			return false
		}
		byteCount += part.Length
	}
	return release.RowCount <= round.RowCountLimit && round.CountRows(byteCount) <= release.RowCount
}

func isInvalidColumn(column int) bool { return column < 0 || column >= round.ColumnCount }

// parseColumns reports whether a node's list holds distinct, valid column indexes.
func parseColumns(list []int) (columns round.ColumnSet, isValid bool) {
	if slices.ContainsFunc(list, isInvalidColumn) {
		return columns, false
	}
	columns = round.NewColumnSet(list...)
	return columns, columns.Len() == len(list)
}
