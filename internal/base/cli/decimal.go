package cli

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var leadingZerosPattern = regexp.MustCompile(`^([+-]?)0+(\d)`)

// decimalValue is an integer flag without pflag's rule that a leading zero means octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	return v.Value.Set(leadingZerosPattern.ReplaceAllString(text, "$1$2"))
}

// UseDecimalInteger makes flag, if it is an integer, read leading zeros as decimal.
func UseDecimalInteger(flag *pflag.Flag) {
	if kind := strings.TrimRight(flag.Value.Type(), "0123456789"); kind == "int" || kind == "uint" {
		flag.Value = decimalValue{flag.Value}
	}
}

func useDecimalIntegers(command *cobra.Command) {
	command.Flags().VisitAll(UseDecimalInteger)
	command.PersistentFlags().VisitAll(UseDecimalInteger)
	for _, child := range command.Commands() {
		useDecimalIntegers(child)
	}
}
