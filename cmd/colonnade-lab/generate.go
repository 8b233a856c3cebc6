package main

import (
	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/lab/generator"
)

func newGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generate DEVNET_DIRECTORY",
		Short: "Replace the rounds of a stopped devnet by a long, backdated chain",
		Long: `Replace the rounds of a stopped devnet by a long, backdated chain.

The devnet must have run for a round. Its stored rounds are deleted. Each node gets
its columns, verdicts, seals and certificates, and a checkpoint counts all rounds.
` + generator.ManifestFileName + ` lists the namespace and the reference of every entry.`,
		Args: cobra.ExactArgs(1),
	}
	var options generator.Options
	flags := command.Flags()
	flags.Uint64Var(&options.RoundCount, "rounds", 129_600, "rounds that each node stores")
	flags.Uint64Var(&options.ExpiredCount, "expired-rounds", 0, "rounds before those, which have expired")
	flags.Uint64Var(&options.DataPeriod, "data-period", 19, "every `N`-th round has rows, with an entry of namespace "+generator.BusyNamespace)
	flags.IntVar(&options.RowCount, "rows", 1, "rows of such a round")
	flags.Uint64Var(&options.SparsePeriod, "sparse-period", 500, "every `N`-th of them also has an entry of namespace "+generator.SparseNamespace)
	flags.Uint64Var(&options.PayloadCount, "payloads", 0, "repeat `N` payloads, which saves their KZG encoding (default: all differ)")
	flags.BoolVar(&options.OmitsIndex, "no-index", false, "leave out the namespace index, as releases up to 0.5.0 did")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := options.Validate(); err != nil {
			return cli.NewUsageError("%w", err)
		}
		options.Directory = arguments[0]
		return generator.Generate(command.Context(), options)
	}
	return command
}
