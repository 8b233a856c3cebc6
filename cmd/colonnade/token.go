package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/api"
)

// tokenRequestTimeout exceeds the publisher's own wait for an election and a commit at the default interval.
const tokenRequestTimeout = 90 * time.Second

// tokenClient calls the token routes of a publisher.
type tokenClient struct{ api.Client }

func newTokenCommand() *cobra.Command {
	publisher := new(tokenClient)
	var isJSON bool
	list := &cobra.Command{
		Use: "list", Short: "Show each token and what it has published through this publisher", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var reply api.TokenList
			if err := publisher.callRoute(command, http.MethodGet, api.TokensPath, nil, &reply); err != nil {
				return err
			}
			if isJSON {
				return cli.WriteJSON(command.OutOrStdout(), reply)
			}
			if reply.IsImportPending {
				command.PrintErrln("These tokens are from before the upgrade, and await 'colonnade token confirm'.")
			}
			return writeTokenTable(command.OutOrStdout(), reply)
		},
	}
	list.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command := &cobra.Command{Use: "token", Short: "Manage the customers' publish-only tokens"}
	command.PersistentFlags().StringVar(&publisher.URL, "api", "", "URL of a publisher's HTTP API")
	command.PersistentFlags().StringVar(&publisher.TokenFile, "token-file", "", "file that holds the operator's API token")
	command.AddCommand(list, publisher.newConfirmCommand(), &cobra.Command{
		Use: "create NAME", Short: "Print a new token that publishes into the namespace NAME",
		Long: "Print a new token that can only publish, into the namespace NAME. It cannot be shown again.",
		Args: checkNameArgument, RunE: publisher.createToken,
	}, &cobra.Command{
		Use: "revoke NAME", Short: "Refuse the token of the namespace NAME from now on",
		Long: "Refuse the token of the namespace NAME from now on. For 'default', the publisher writes a new operator's token into its token file.",
		Args: checkNameArgument, RunE: publisher.revokeToken,
	})
	return command
}

func (c *tokenClient) newConfirmCommand() *cobra.Command {
	var confirmed api.TokenImport
	command := &cobra.Command{
		Use: "confirm [--revoke NAME]...", Short: "Accept the listed tokens after an upgrade, if the publisher's status asks for it",
		Long: "Accept the tokens that 'token list' shows after an upgrade, if the publisher's status asks for it.\n" +
			"The token in that publisher's token file becomes the operator's token.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var reply api.TokenList
			body, err := json.Marshal(confirmed)
			if err == nil {
				err = c.callRoute(command, http.MethodPost, api.TokenImportPath, bytes.NewReader(body), &reply)
			}
			if err != nil {
				return err
			}
			return writeTokenTable(command.OutOrStdout(), reply)
		},
	}
	command.Flags().StringArrayVar(&confirmed.RevokedNames, "revoke", nil, "name whose token is listed as valid although you revoked it; may be repeated")
	return command
}

func checkNameArgument(command *cobra.Command, arguments []string) error {
	if err := cobra.ExactArgs(1)(command, arguments); err != nil {
		return err
	}
	return round.CheckNamespace(arguments[0])
}

func (c *tokenClient) callRoute(command *cobra.Command, method, path string, body io.Reader, reply any) error {
	if err := validatePublisherFlags([]string{c.URL}, c.TokenFile); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), tokenRequestTimeout)
	defer cancel()
	return c.Call(ctx, method, path, body, reply)
}

func (c *tokenClient) createToken(command *cobra.Command, arguments []string) error {
	if err := cli.RestrictOutput(command.OutOrStdout()); err != nil {
		return err
	}
	created := api.NewToken{Name: arguments[0]}
	body, err := json.Marshal(created)
	if err == nil {
		err = c.callRoute(command, http.MethodPost, api.TokensPath, bytes.NewReader(body), &created)
	}
	if err == nil {
		_, err = fmt.Fprintln(command.OutOrStdout(), created.Token)
	}
	return err
}

func (c *tokenClient) revokeToken(command *cobra.Command, arguments []string) error {
	err := c.callRoute(command, http.MethodDelete, api.TokensPath+"/"+arguments[0], nil, new(api.TokenList))
	if err == nil {
		command.PrintErrf("Revoked the token of %s.\n", arguments[0])
	}
	return err
}

func writeTokenTable(output io.Writer, list api.TokenList) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tSTATE\tCREATED\tSUBMISSIONS\tBYTES\tQUEUED")
	for _, token := range list.Tokens {
		state, createdAt := "valid", token.CreatedAt.Format(time.DateOnly)
		if token.IsRevoked {
			state = "revoked"
		} else if token.Name == round.DefaultNamespace {
			state, createdAt = "operator", "-"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%s\n", token.Name, state, createdAt, token.PublishedCount, token.PublishedBytes, units.FormatBytes(token.QueuedBytes))
	}
	return table.Flush()
}
