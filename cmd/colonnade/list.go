package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

// listedEntry is a line of list --json.
type listedEntry struct {
	Data       []byte           `json:"data,omitempty"`
	LastRound  uint64           `json:"last_round"`
	Length     int64            `json:"length"`
	NextCursor string           `json:"next_cursor,omitempty"`
	Reference  client.Reference `json:"reference"`
	Round      uint64           `json:"round"`
}

func newListCommand() *cobra.Command {
	var namespace string
	var isFollowing, isJSON, includesData, isSkippingLost bool
	var options client.ListOptions
	command := &cobra.Command{
		Use:   "list --namespace NAME --network PATH",
		Short: "Print a namespace's references in order, verified, without being a member",
		Args:  cobra.NoArgs,
	}
	flags := addClientFlags(command, client.DefaultTimeout).addArchiveFlag(command)
	command.Flags().StringVar(&namespace, "namespace", "", "name of a customer's token, or "+round.DefaultNamespace+" for the operator's")
	command.Flags().Uint64Var(&options.FromRound, "from-round", 0, "list the data that ends in this round or later (default: the oldest retained round, or round 1 with --archive)")
	command.Flags().StringVar(&options.Cursor, "cursor", "", "continue where an earlier list ended, and fail if the operator has given up its rounds")
	command.MarkFlagsMutuallyExclusive("cursor", "from-round")
	var nextCursor string
	var repeatedCount int
	options.OnCursor = func(cursor string) { nextCursor = cursor }
	command.Flags().BoolVar(&isFollowing, "follow", false, "go on with new rounds until interrupted")
	command.Flags().BoolVar(&isJSON, "json", false, "print each entry as one line of JSON")
	command.Flags().BoolVar(&isSkippingLost, "skip-lost", false, "name each unreachable round, continue without its entries, and then exit with status 3")
	command.Flags().BoolVar(&includesData, "include-data", false, "as --json, with each entry's verified bytes in base64")
	printEntry := func(entry client.Entry, data []byte) (err error) {
		if isJSON {
			return json.NewEncoder(command.OutOrStdout()).Encode(listedEntry{data, entry.LastRound, entry.Reference.Length(), entry.NextCursor, entry.Reference, entry.Reference.Round()})
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), entry.Reference)
		return err
	}
	options.OnSkipped = func(number uint64) {
		command.PrintErrf("Skipped round %d: the publisher gave it up, so its data was not acknowledged.\n", number)
	}
	options.OnUnavailable = func(err error) { command.PrintErrf("Retrying: %v\n", addLostRoundRemedy(err)) }
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := round.CheckNamespace(namespace); err != nil {
			return cli.NewUsageError("--namespace: %w", err)
		}
		if _, err := listing.ParseCursor(namespace, options.Cursor); err != nil {
			return cli.NewUsageError("--cursor: %w", err)
		}
		isJSON = isJSON || includesData
		var skips unreachableRounds
		if isSkippingLost {
			options.OnLost = func(lost *client.LostRoundError) { skips.reportRound(command, lost, isJSON) }
		}
		reader, err := flags.openClient()
		if err != nil {
			return err
		}
		defer reader.Close()
		printNote := sync.OnceFunc(func() { printConfigurationNote(command, reader.GetConfigurationCheck()) })
		visit := func(entry client.Entry, data []byte) error {
			printNote()
			if repeatedCount++; entry.NextCursor != "" {
				nextCursor, repeatedCount = entry.NextCursor, 0
			}
			return printEntry(entry, data)
		}
		visitReference := func(entry client.Entry) error { return visit(entry, nil) }
		var nextRound uint64
		switch ctx := command.Context(); {
		case isFollowing && includesData:
			err = reader.FollowData(ctx, namespace, options, visit)
		case isFollowing:
			err = reader.Follow(ctx, namespace, options, visitReference)
		case includesData:
			nextRound, err = reader.ListData(ctx, namespace, options, visit)
		default:
			nextRound, err = reader.List(ctx, namespace, options, visitReference)
		}
		if isFollowing {
			if !errors.Is(err, context.Canceled) {
				return err
			}
			printFollowerCursor(command, nextCursor, repeatedCount)
			return skips.getError()
		}
		unconfirmed, err := splitUnconfirmed(err)
		if err != nil {
			return addLostRoundRemedy(err)
		}
		if printNote(); unconfirmed != nil {
			return unconfirmed
		}
		command.PrintErrf("A program should continue with --cursor %s, which detects rounds that the operator gives up.\nContinue with --from-round %d.\n", nextCursor, nextRound)
		return skips.getError()
	}
	return command
}

func printFollowerCursor(command *cobra.Command, cursor string, repeatedCount int) {
	if cursor == "" {
		return
	}
	command.PrintErrf("Continue with --cursor %s.\n", cursor)
	if repeatedCount > 0 {
		command.PrintErrf("That repeats the last %d entries, because their round is incomplete.\n", repeatedCount)
	}
}

// unreachableRounds describes the rounds that --skip-lost has left out. Their custodians may be up behind a failed path.
type unreachableRounds struct {
	count      int
	firstRound uint64
	writeError error
}

// reportRound also writes a line of JSON, because the consumer of --follow never sees an exit status.
func (u *unreachableRounds) reportRound(command *cobra.Command, lost *client.LostRoundError, isJSON bool) {
	u.count, u.firstRound = u.count+1, cmp.Or(u.firstRound, lost.Round)
	command.PrintErrf("Entries may be missing: %v\n", lost)
	if isJSON {
		u.writeError = cmp.Or(u.writeError, json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{"unreachable_round": lost.Round}))
	}
}

func (u *unreachableRounds) getError() error {
	if u.count == 0 || u.writeError != nil {
		return u.writeError
	}
	return cli.NewUnconfirmedError("%d unreachable rounds were skipped, from round %d on; a later list may have their entries", u.count, u.firstRound)
}

func addLostRoundRemedy(err error) error {
	if lost, isLost := errors.AsType[*client.LostRoundError](err); isLost {
		return fmt.Errorf("%w; to continue past it, pass --skip-lost or --from-round %d", err, lost.Round+1)
	} else if errors.Is(err, client.ErrExpired) && errors.Is(err, client.ErrNotArchived) {
		return fmt.Errorf("%w; to do without those entries, pass a later --from-round", err)
	}
	return err
}
