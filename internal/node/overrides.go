package node

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/spf13/pflag"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
)

// AddFlags defines one flag for each key of Config: uplink_mbit is --uplink-mbit.
func AddFlags(flags *pflag.FlagSet) {
	defaults := DefaultConfig()
	defaults.bindFlags(flags)
}

// ApplyOverrides overrides each key by its flag, if that was given, or else by
// its environment variable: uplink_mbit is COLONNADE_UPLINK_MBIT. Lists are
// comma-separated, and paths are relative to the working directory. flags must
// have been passed to AddFlags and parsed.
func (c *Config) ApplyOverrides(flags *pflag.FlagSet, lookupEnv func(string) (string, bool)) error {
	bound := pflag.NewFlagSet("", pflag.ContinueOnError)
	c.bindFlags(bound)
	bound.VisitAll(cli.UseDecimalInteger)
	var validationError error
	for field := range reflect.TypeFor[Config]().Fields() {
		name := getFlagName(field)
		source := "COLONNADE_" + strings.ToUpper(field.Tag.Get("toml"))
		text, isSet := lookupEnv(source)
		if flag := flags.Lookup(name); flag.Changed {
			source, text, isSet = "--"+name, flag.Value.String(), true
			if list, ok := flag.Value.(pflag.SliceValue); ok {
				text = strings.Join(list.GetSlice(), ",")
			}
		}
		if !isSet {
			continue
		}
		if err := c.applyOverride(bound.Lookup(name), text); err != nil {
			return fmt.Errorf("%s: %w", source, err)
		}
		// A later override can make the configuration valid again.
		if err := c.Validate(); err == nil {
			validationError = nil
		} else if validationError == nil || errors.Unwrap(validationError).Error() != err.Error() {
			validationError = fmt.Errorf("%s: %w", source, err)
		}
	}
	return validationError
}

func (c *Config) applyOverride(flag *pflag.Flag, text string) (err error) {
	if strings.HasSuffix(flag.Name, "-file") && text != "" && !cli.HasTilde(text) { // Validate refuses a tilde.
		text, err = filepath.Abs(text)
		if err != nil {
			return err
		}
	}
	if flag.Value.Set(text) != nil {
		forms := map[string]string{"bool": "true or false", "int": "a whole number", "float64": "a number", "stringSlice": "a comma-separated list"}
		return fmt.Errorf("%q is not %s", text, forms[flag.Value.Type()])
	}
	return nil
}

func (c *Config) bindFlags(flags *pflag.FlagSet) {
	for field, value := range reflect.ValueOf(c).Elem().Fields() {
		name, usage := getFlagName(field), field.Tag.Get("comment")
		switch pointer := value.Addr().Interface().(type) {
		case *bool:
			flags.BoolVar(pointer, name, *pointer, usage)
		case *int:
			flags.IntVar(pointer, name, *pointer, usage)
		case *float64:
			flags.Float64Var(pointer, name, *pointer, usage)
		case *[]string:
			flags.StringSliceVar(pointer, name, *pointer, usage)
		default:
			text, _ := reflect.TypeAssert[*string](value.Addr().Convert(reflect.TypeFor[*string]()))
			flags.StringVar(text, name, *text, usage)
		}
	}
}

func getFlagName(field reflect.StructField) string {
	return strings.ReplaceAll(field.Tag.Get("toml"), "_", "-")
}
