package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/base/cli"
)

// printConfigurationNote follows each result that rests on signatures. It prints nothing if check is confirmed.
func printConfigurationNote(command *cobra.Command, check client.ConfigurationCheck) {
	if check.IsConfirmed {
		return
	}
	reason := "no member could be asked"
	if check.AnswerCount > 0 {
		reason = fmt.Sprintf("only %d of %d sampled nodes answered", check.AnswerCount, check.SampleCount)
	}
	if check.AnswerCount > 0 && check.MemberCount == 0 {
		reason += ", and no registry arrived"
	} else if check.AnswerCount > 0 && check.KnownCount < check.MemberCount {
		reason += fmt.Sprintf(", and %d of the %d members have a known address", check.KnownCount, check.MemberCount)
	}
	command.PrintErrf("Note: configuration %d is unconfirmed, because %s. A later update may have revoked a key that this result trusts.\n",
		check.Version, reason)
}

// splitUnconfirmed returns err as the first result if it accompanies a complete result, and otherwise as the second.
func splitUnconfirmed(err error) (unconfirmed, failure error) {
	if errors.Is(err, client.ErrUnconfirmed) {
		return cli.NewUnconfirmedError("%w", err), nil
	}
	return nil, err
}
