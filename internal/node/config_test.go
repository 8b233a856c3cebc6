package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestConfigRoundTrip(t *testing.T) {
	directory := t.TempDir()
	config := DefaultConfig()
	config.GroupCount, config.Dissemination = 16, core.DesignPull
	config.AnnounceAddresses, config.APIAllowedHosts = []string{"/ip4/192.0.2.1/udp/1/quic-v1", "[2001:db8::1]:1", "node.example:1"}, []string{"node.example", "my_node", "::1"}
	require.NoError(t, WriteConfig(directory, config))
	loaded, err := LoadConfig(directory)
	require.NoError(t, err)
	require.Equal(t, config, loaded)
}

func TestMissingOrEmptyConfigIsRefused(t *testing.T) {
	directory := t.TempDir()
	_, err := LoadConfig(directory)
	require.ErrorIs(t, err, ErrNoConfig)
	for _, text := range []string{"", "\n", "# Path of the network file.\n", "\x00\x00\x00"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, ConfigFileName), []byte(text), 0o600))
		_, err = LoadConfig(directory)
		require.ErrorIs(t, err, ErrNoConfig, "%q", text)
	}
}

func TestConfigErrorsNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"uplink_mbit = 5\n\nuplink = 3":                                          `line 3: unknown key "uplink"`,
		"# group_count = 9\ngroup_count = 129":                                   `line 2: group_count is "129", expected 0, or 8 to 128`,
		"\ngroup_count = 'many'":                                                 "line 2: ",
		"\n\n\nlog_level = ":                                                     "line 4: ",
		"uplink_mbit = 5\nmeasure_link = false":                                  "line 2: measure_link",
		"uplink_mbit = nan":                                                      "line 1: uplink_mbit",
		"\nlisten_address = '7594'":                                              "line 2: listen_address",
		"listen_address = '127.0.0.1:99999'":                                     "line 1: listen_address",
		"api_address = '127.0.0.1:abc'":                                          "line 1: api_address",
		"announce_addresses = ['0.0.0.0:7594']":                                  "line 1: announce_addresses",
		"announce_addresses = [':7594']":                                         "line 1: announce_addresses",
		"announce_addresses = ['node.example:0']":                                "line 1: announce_addresses",
		"announce_addresses = ['/ip4/0.0.0.0/udp/1/quic-v1']":                    "line 1: announce_addresses",
		"announce_addresses = ['a:1', 'a:2', 'a:3', 'a:4', 'a:5', 'a:6', 'a:7']": "line 1: announce_addresses",
		"announce_addresses = '192.0.2.1:7594'":                                  "line 1: announce_addresses has the wrong form, expected a list",
		"api_allowed_hosts = ['host:7595']":                                      "line 1: api_allowed_hosts",
		"api_allowed_hosts = ['https://host']":                                   "line 1: api_allowed_hosts",
		"api_allowed_hosts = ['*']":                                              "line 1: api_allowed_hosts",
		"api_allowed_hosts = ['a.example, b.example']":                           "line 1: api_allowed_hosts",
		"token_file = '~/token'":                                                 `line 1: token_file is "~/token", expected a path that does not begin with ~`,
		"traffic_budget = '500'":                                                 `line 1: traffic_budget is "500", expected a positive size with a unit`,
		"disk_budget = '1,500 GB'":                                               `line 1: disk_budget is "1,500 GB", expected a size without a thousands separator`,
		"traffic_counted = 'upload'":                                             "line 1: traffic_counted",
		"traffic_reset_day = 32":                                                 "line 1: traffic_reset_day",
		"max_queue_mib = 0":                                                      "line 1: max_queue_mib",
		"dissemination = 'flood'":                                                "line 1: dissemination",
	} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, ConfigFileName), []byte(text), 0o600))
		_, err := LoadConfig(directory)
		require.ErrorContains(t, err, ConfigFileName+": "+expected)
	}
}

func applyOverrides(t *testing.T, environment map[string]string, arguments ...string) (Config, error) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	AddFlags(flags)
	require.NoError(t, flags.Parse(arguments))
	config := DefaultConfig()
	config.GroupCount, config.UplinkMbit, config.DownlinkMbit = 9, 1, 2
	err := config.ApplyOverrides(flags, func(name string) (string, bool) {
		value, ok := environment[name]
		return value, ok
	})
	return config, err
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	config, err := applyOverrides(t,
		map[string]string{"COLONNADE_GROUP_COUNT": "10", "COLONNADE_UPLINK_MBIT": "5", "COLONNADE_DISSEMINATION": "pull"},
		"--group-count=11", "--port-mapping", "--api-allowed-hosts=a,b", "--network-file=other.toml")
	require.NoError(t, err)
	expected := DefaultConfig()
	expected.GroupCount, expected.UplinkMbit, expected.DownlinkMbit, expected.Dissemination = 11, 5, 2, core.DesignPull
	expected.IsPortMappingEnabled, expected.APIAllowedHosts = true, []string{"a", "b"}
	expected.NetworkFile, err = filepath.Abs("other.toml")
	require.NoError(t, err)
	require.Equal(t, expected, config)
}

func TestIntegersInTheEnvironmentAreDecimal(t *testing.T) {
	config, err := applyOverrides(t, map[string]string{"COLONNADE_GROUP_COUNT": "016", "COLONNADE_TRAFFIC_RESET_DAY": "08"})
	require.NoError(t, err)
	require.Equal(t, []int{16, 8}, []int{config.GroupCount, config.TrafficResetDay})
}

func TestOverrideErrorsNameTheSource(t *testing.T) {
	_, err := applyOverrides(t, map[string]string{"COLONNADE_CORE_COUNT": "all"})
	require.ErrorContains(t, err, `COLONNADE_CORE_COUNT: "all"`)
	_, err = applyOverrides(t, nil, "--group-count=7")
	require.ErrorContains(t, err, `--group-count: group_count is "7"`)
	_, err = applyOverrides(t, nil, "--token-file=~/token")
	require.ErrorContains(t, err, `--token-file: token_file is "~/token"`)
}

func TestOverridesNeedOnlyBeValidTogether(t *testing.T) {
	config, flags := DefaultConfig(), pflag.NewFlagSet("", pflag.ContinueOnError)
	config.IsLinkMeasured, config.UplinkMbit, config.DownlinkMbit = false, 25, 25
	AddFlags(flags)
	require.NoError(t, flags.Parse([]string{"--measure-link=true", "--uplink-mbit=0", "--downlink-mbit=0"}))
	require.NoError(t, config.ApplyOverrides(flags, func(string) (string, bool) { return "", false }))
}

func FuzzParseConfig(f *testing.F) {
	f.Add("group_count = 16\nannounce_addresses = ['/ip4/127.0.0.1/udp/0/quic-v1']")
	f.Add("[table]\nkey = 1")
	f.Fuzz(func(t *testing.T, text string) {
		if config, err := parseConfig([]byte(text)); err == nil {
			require.NoError(t, config.Validate())
		}
	})
}
