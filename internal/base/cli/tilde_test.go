package cli

import (
	"bytes"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestFlagWithAnUnexpandedTildeIsRefused(t *testing.T) {
	for _, test := range []struct {
		defaultValue, argument string
		expectedStatus         int
	}{{"", "--path=~/data", exitUsage}, {"~", "--path=data", 0}, {"~", "--other=a~/b", exitUsage}, {"", "--path=./~/data", 0}} {
		var output bytes.Buffer
		root := &cobra.Command{RunE: func(*cobra.Command, []string) error { return nil }}
		root.Flags().String("path", test.defaultValue, "")
		root.Flags().String("other", "", "")
		root.SetArgs([]string{test.argument})
		root.SetErr(&output)
		require.Equal(t, test.expectedStatus, Execute(root), "%+v: %s", test, &output)
	}
}
