package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator"
)

func newSweepCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sweep",
		Short: "Simulate random fault schedules and check the promises in each",
		Args:  cobra.NoArgs,
	}
	flags := command.Flags()
	firstSeed := flags.Uint64("seed", 1, "seed of the first schedule")
	count := flags.Uint64("count", 1000, "number of schedules, with consecutive seeds")
	workerCount := flags.Int("workers", runtime.GOMAXPROCS(0), "schedules to run in parallel")
	isPrinting := flags.Bool("print", false, "print the first schedule as a scenario file for 'simulate', and run nothing")
	hasPlainLinks := flags.Bool("plain-links", false, "leave out NAT, cross traffic, burst loss and rate variation")
	hasNoCustomer := flags.Bool("no-customer", false,
		"leave out the customer, its readers, and their failovers and new registries")
	command.RunE = func(command *cobra.Command, _ []string) error {
		generateScenario := func(seed uint64) string {
			text := simulator.GenerateScenarioWithLinks(seed)
			if *hasPlainLinks {
				text = simulator.GenerateScenario(seed)
			}
			if *hasNoCustomer {
				return text
			}
			return simulator.AddCustomer(seed, text)
		}
		if *isPrinting {
			_, err := io.WriteString(command.OutOrStdout(), generateScenario(*firstSeed))
			return err
		}
		if *workerCount < 1 {
			return cli.NewUsageError("--workers is %d, expected at least 1", *workerCount)
		}
		simulator.TuneRuntime()
		return runSweep(command.Context(), command.OutOrStdout(), generateScenario, *firstSeed, *count, *workerCount)
	}
	return command
}

// runSweep prints the first violation of each schedule that has one, and how many schedules skipped each rule.
func runSweep(ctx context.Context, output io.Writer, generateScenario func(seed uint64) string, firstSeed, count uint64, workerCount int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	var mutex sync.Mutex
	failedCount, skipCounts := 0, map[string]int{}
	for offset := uint64(0); offset < count && ctx.Err() == nil; offset++ {
		group.Go(func() error {
			result, err := simulateSchedule(ctx, generateScenario(firstSeed+offset))
			if ctx.Err() != nil {
				return ctx.Err()
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failedCount++
				fmt.Fprintf(output, "seed %d: %v\n", firstSeed+offset, err)
				return nil
			}
			for _, skipped := range result.Report.SkippedRules {
				skipCounts[skipped.Rule+": "+skipped.Reason]++
			}
			if violations := result.Report.Violations; len(violations) > 0 {
				failedCount++
				first := violations[0]
				fmt.Fprintf(output, "seed %d: %d violations, first: promise %d, %s, round %d: %s\n",
					firstSeed+offset, len(violations), first.Promise, first.Node, first.Round, first.Message)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, description := range slices.Sorted(maps.Keys(skipCounts)) {
		fmt.Fprintf(output, "skipped in %d schedules: %s\n", skipCounts[description], description)
	}
	if failedCount > 0 {
		return fmt.Errorf("%d of %d schedules have a violation", failedCount, count)
	}
	_, err := fmt.Fprintf(output, "%d schedules, no violation\n", count)
	return err
}

// simulateSchedule returns a failed assertion of the product as an error, so that the other schedules still run.
func simulateSchedule(ctx context.Context, text string) (result *simulator.Result, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	return simulator.RunText(ctx, text)
}
