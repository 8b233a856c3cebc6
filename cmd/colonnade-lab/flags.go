package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/report"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// planFlags are the overrides of a scenario file.
type planFlags struct {
	overrides          scenario.Overrides
	seed               uint64
	areRatesConfigured bool
}

func addPlanFlags(command *cobra.Command) *planFlags {
	f, flags := &planFlags{}, command.Flags()
	flags.IntVar(&f.overrides.MemberCount, "members", 0, "member count (default: the scenario's)")
	flags.IntVar(&f.overrides.Scale, "scale", 0, "divide the rows per round, the rows per chunk and every link rate by `K` (default: the scenario's)")
	flags.IntVar(&f.overrides.RoundCount, "rounds", 0, "number of live rounds (default: the scenario's)")
	flags.Uint64Var(&f.seed, "seed", 0, "seed of identities, positions, targets and data (default: the scenario's)")
	flags.StringVar(&f.overrides.Scheme, "scheme", "", "kzg or sha256 (default: the scenario's)")
	flags.StringVar(&f.overrides.Dissemination, "dissemination", "", "gossipsub, pull or forest (default: the scenario's, or the product's)")
	flags.BoolVar(&f.areRatesConfigured, "configure-rates", false, "give each node its link's rates as caps; =false does not (default: the scenario's)")
	return f
}

// loadPlan resolves the scenario at path. An invalid override is wrong usage.
func (f *planFlags) loadPlan(command *cobra.Command, path string) (*scenario.Plan, error) {
	file, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed("seed") {
		f.overrides.Seed = &f.seed
	}
	if command.Flags().Changed("configure-rates") {
		f.overrides.AreRatesConfigured = &f.areRatesConfigured
	}
	plan, err := file.Resolve(f.overrides)
	if err != nil {
		return nil, cli.NewUsageError("%w", err)
	}
	return plan, nil
}

// outputFlags say where the results of a run go.
type outputFlags struct {
	reportPath  string
	pagePath    string
	historyPath string
	isJSON      bool
}

func addOutputFlags(command *cobra.Command) *outputFlags {
	f, flags := &outputFlags{}, command.Flags()
	flags.StringVar(&f.reportPath, "report", "", "write the JSON report to `FILE`")
	flags.StringVar(&f.pagePath, "html", "", "write the report as a self-contained HTML page to `FILE`")
	flags.StringVar(&f.historyPath, "history", "", "write the history to `FILE`, compressed if the name ends in .gz")
	flags.BoolVar(&f.isJSON, "json", false, "print the JSON report instead of the summary")
	command.PreRunE = func(*cobra.Command, []string) error {
		return errors.Join(checkOutputPath("report", f.reportPath), checkOutputPath("html", f.pagePath), checkOutputPath("history", f.historyPath))
	}
	return f
}

// checkOutputPath fails if the value of an output flag cannot be written. It changes no file.
func checkOutputPath(flagName, path string) error {
	if path == "" {
		return nil
	}
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = unix.Access(filepath.Dir(path), unix.W_OK)
	case err == nil && info.IsDir():
		err = unix.EISDIR
	case err == nil:
		err = unix.Access(path, unix.W_OK)
	}
	if err != nil {
		return cli.NewUsageError("--%s: cannot write %s: %w", flagName, path, err)
	}
	return nil
}

// writeResults writes a history and its report, and
// fails if there is a violation.
func (f *outputFlags) writeResults(command *cobra.Command, recorded *history.History, result *report.Report) error {
	var encoded bytes.Buffer
	err := cli.WriteJSON(&encoded, result)
	if err == nil && f.reportPath != "" {
		err = os.WriteFile(f.reportPath, encoded.Bytes(), 0o644)
	}
	if err == nil && f.pagePath != "" {
		err = result.SavePage(f.pagePath)
	}
	if err == nil && f.historyPath != "" {
		err = recorded.Save(f.historyPath)
	}
	if err != nil {
		return err
	}
	if f.isJSON {
		_, err = encoded.WriteTo(command.OutOrStdout())
	} else {
		err = result.WriteSummary(command.OutOrStdout())
	}
	if err == nil && len(result.Violations) > 0 {
		err = fmt.Errorf("violation count is %d", len(result.Violations))
	}
	return err
}
