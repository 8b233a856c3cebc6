package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// ConfigFileName is the name of the configuration file in a data directory.
const ConfigFileName = "config.toml"

const (
	minLinkMbit  = 0.01
	maxLinkMbit  = 1e6
	maxCoreCount = 4096
	maxQueueMiB  = 1 << 24

	trafficCountedBoth, trafficCountedSent = "both", "sent"

	expectedPath = "a path that does not begin with ~, which only a shell expands"
)

// hostNamePattern matches a DNS name, as a Host header has it before the port.
var hostNamePattern = regexp.MustCompile(`^[\w-]+(\.[\w-]+)*\.?$`)

// Config is a node's configuration. A relative path is relative to the data
// directory. Each key is also a flag and an environment variable: see AddFlags.
type Config struct {
	NetworkFile          string      `toml:"network_file" comment:"Path of the network file."`
	ListenAddress        string      `toml:"listen_address" comment:"IP:PORT of the UDP socket for peers."`
	AnnounceAddresses    []string    `toml:"announce_addresses" comment:"HOST:PORT addresses that peers dial, besides the detected ones behind NAT. Empty: detect them."`
	IsPortMappingEnabled bool        `toml:"port_mapping" comment:"Ask the router for a port mapping by UPnP or NAT-PMP."`
	UplinkMbit           float64     `toml:"uplink_mbit" comment:"Cap in Mbit/s on the measured upload rate. 0: no cap."`
	DownlinkMbit         float64     `toml:"downlink_mbit" comment:"Cap in Mbit/s on the measured download rate. 0: no cap."`
	IsLinkMeasured       bool        `toml:"measure_link" comment:"Measure the link. If false, uplink_mbit and downlink_mbit are its rates."`
	GroupCount           int         `toml:"group_count" comment:"Custody groups offered, 8 to 128. 0: only what the stake requires."`
	TrafficBudget        string      `toml:"traffic_budget" comment:"Traffic of a month, such as '500 GB', above which the node limits optional work and warns. Empty: no budget."`
	TrafficCounted       string      `toml:"traffic_counted" comment:"The traffic that the provider counts: both directions (both), or only the upload (sent)."`
	TrafficResetDay      int         `toml:"traffic_reset_day" comment:"Day of the month, 1 to 31, on which the provider's count restarts."`
	DiskBudget           string      `toml:"disk_budget" comment:"Size of the store, such as '120 GB', above which the node offers no more columns and warns. Empty: no budget."`
	Dissemination        core.Design `toml:"dissemination" comment:"Dissemination design: gossipsub, pull or forest. Empty: the default."`
	CoreCount            int         `toml:"core_count" comment:"Cores for verification and rebuilding. 0: chosen by role."`
	PublisherKeyFile     string      `toml:"publisher_key_file" comment:"Path of the publisher key. Empty: this node is not the publisher."`
	MaxQueueMiB          int         `toml:"max_queue_mib" comment:"Size in MiB of the publisher's queue, and so of the largest submission."`
	APIAddress           string      `toml:"api_address" comment:"HOST:PORT of the HTTP API."`
	APIAllowedHosts      []string    `toml:"api_allowed_hosts" comment:"Host names that the API answers to, besides localhost and IP addresses."`
	AltDAAddress         string      `toml:"alt_da_address" comment:"Loopback IP:PORT of the OP Stack alt-DA server. Empty: off."`
	AltDAAllowsReduced   bool        `toml:"alt_da_allow_reduced_durability" comment:"Let the alt-DA server acknowledge inputs that depend on the full-custody nodes."`
	TokenFile            string      `toml:"token_file" comment:"Path of the API's bearer token, created on the first start."`
	LogLevel             string      `toml:"log_level" comment:"Log level: debug, info, warn or error."`
	LogFormat            string      `toml:"log_format" comment:"Log format: text or json."`
}

// DefaultConfig returns the configuration of a member on a home link.
func DefaultConfig() Config {
	return Config{
		NetworkFile:     "network.toml",
		ListenAddress:   "0.0.0.0:7594",
		IsLinkMeasured:  true,
		TrafficCounted:  trafficCountedBoth,
		TrafficResetDay: 1,
		MaxQueueMiB:     publisher.DefaultMaxQueueBytes >> 20,
		APIAddress:      "127.0.0.1:7595",
		TokenFile:       "api-token",
		LogLevel:        "info",
		LogFormat:       "text",
	}
}

// ErrNoConfig reports a configuration file that is missing or sets no key, as
// after a power loss. The defaults would listen on every interface.
var ErrNoConfig = errors.New("the file is missing or empty; restore it, or run 'colonnade init', which keeps an existing identity.key")

// LoadConfig reads a data directory's configuration file. Keys that are absent
// have the values of DefaultConfig.
func LoadConfig(dataDirectory string) (Config, error) {
	path := filepath.Join(dataDirectory, ConfigFileName)
	text, err := textfile.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Config{}, fmt.Errorf("read configuration: %w", err)
	}
	config, err := parseConfig(text)
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

// WriteConfig atomically and durably writes config, with a comment on each key, to a data directory.
func WriteConfig(dataDirectory string, config Config) error {
	return writeConfig(vfs.OS, dataDirectory, config)
}

func writeConfig(fileSystem vfs.FS, dataDirectory string, config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	text, err := toml.Marshal(config)
	if err != nil {
		return fmt.Errorf("encode configuration: %w", err)
	}
	return vfs.WriteFile(fileSystem, filepath.Join(dataDirectory, ConfigFileName), text)
}

func parseConfig(text []byte) (Config, error) {
	var keys map[string]any
	// Some file systems keep the length of unsynced data, and read it as zeros.
	if toml.Unmarshal(bytes.Trim(text, "\x00"), &keys) == nil && len(keys) == 0 {
		return Config{}, ErrNoConfig
	}
	config := DefaultConfig()
	err := textfile.DecodeTOML(text, &config)
	if err == nil {
		err = config.Validate()
	}
	if invalid, ok := errors.AsType[*invalidValueError](err); ok {
		return Config{}, fmt.Errorf("line %d: %w", findKeyLine(text, invalid.key), err)
	}
	return config, err
}

// findKeyLine returns the number of the line that assigns a top-level key.
func findKeyLine(text []byte, key string) int {
	return 1 + slices.IndexFunc(strings.Split(string(text), "\n"), func(line string) bool {
		name, _, _ := strings.Cut(line, "=")
		return strings.EqualFold(strings.Trim(name, " \t\"'"), key)
	})
}

type invalidValueError struct {
	key      string
	value    any
	expected string
}

func (e *invalidValueError) Error() string {
	return fmt.Sprintf("%s is %q, expected %s", e.key, fmt.Sprint(e.value), e.expected)
}

// Validate returns an error that names the first key with an invalid value.
func (c Config) Validate() error {
	const expectedAddresses = "IP:PORT or /ip4/IP/udp/PORT/quic-v1"
	expectedRate := fmt.Sprintf("0, or %g to %.0f", minLinkMbit, maxLinkMbit)
	altDAAddress, _ := netip.ParseAddrPort(c.AltDAAddress)
	designs := []core.Design{"", core.DesignGossipsub, core.DesignPull, core.DesignForest}
	_, trafficBudgetError := parseBudget(c.TrafficBudget)
	_, diskBudgetError := parseBudget(c.DiskBudget)
	for _, check := range []struct {
		isValid bool
		invalidValueError
	}{
		{c.NetworkFile != "" && !cli.HasTilde(c.NetworkFile), invalidValueError{"network_file", c.NetworkFile, expectedPath}},
		{!cli.HasTilde(c.PublisherKeyFile), invalidValueError{"publisher_key_file", c.PublisherKeyFile, expectedPath}},
		{!isInvalidAddress(c.ListenAddress), invalidValueError{"listen_address", c.ListenAddress, expectedAddresses}},
		{!slices.ContainsFunc(c.AnnounceAddresses, isUndialableAddress), invalidValueError{"announce_addresses", c.AnnounceAddresses, "HOST:PORT or /ip4/IP/udp/PORT/quic-v1, with a specific host and port"}},
		{len(c.AnnounceAddresses) <= transport.MaxDirectAddressCount, invalidValueError{"announce_addresses", c.AnnounceAddresses, fmt.Sprintf("at most %d addresses", transport.MaxDirectAddressCount)}},
		{c.UplinkMbit == 0 || c.UplinkMbit >= minLinkMbit && c.UplinkMbit <= maxLinkMbit, invalidValueError{"uplink_mbit", c.UplinkMbit, expectedRate}},
		{c.DownlinkMbit == 0 || c.DownlinkMbit >= minLinkMbit && c.DownlinkMbit <= maxLinkMbit, invalidValueError{"downlink_mbit", c.DownlinkMbit, expectedRate}},
		{c.IsLinkMeasured || min(c.UplinkMbit, c.DownlinkMbit) > 0, invalidValueError{"measure_link", c.IsLinkMeasured, "true unless uplink_mbit and downlink_mbit are set"}},
		{c.GroupCount == 0 || c.GroupCount >= custody.MinGroupCount && c.GroupCount <= round.ColumnCount, invalidValueError{"group_count", c.GroupCount, "0, or 8 to 128"}},
		{trafficBudgetError == nil, invalidValueError{"traffic_budget", c.TrafficBudget, fmt.Sprint(trafficBudgetError)}},
		{c.TrafficCounted == trafficCountedBoth || c.TrafficCounted == trafficCountedSent, invalidValueError{"traffic_counted", c.TrafficCounted, "both or sent"}},
		{c.TrafficResetDay >= 1 && c.TrafficResetDay <= 31, invalidValueError{"traffic_reset_day", c.TrafficResetDay, "1 to 31"}},
		{diskBudgetError == nil, invalidValueError{"disk_budget", c.DiskBudget, fmt.Sprint(diskBudgetError)}},
		{slices.Contains(designs, c.Dissemination), invalidValueError{"dissemination", c.Dissemination, "gossipsub, pull or forest"}},
		{c.CoreCount >= 0 && c.CoreCount <= maxCoreCount, invalidValueError{"core_count", c.CoreCount, fmt.Sprintf("0 to %d", maxCoreCount)}},
		{c.MaxQueueMiB >= 1 && c.MaxQueueMiB <= maxQueueMiB, invalidValueError{"max_queue_mib", c.MaxQueueMiB, fmt.Sprintf("1 to %d", maxQueueMiB)}},
		{isHostAndPort(c.APIAddress), invalidValueError{"api_address", c.APIAddress, "HOST:PORT"}},
		{!slices.ContainsFunc(c.APIAllowedHosts, isInvalidHost), invalidValueError{"api_allowed_hosts", c.APIAllowedHosts, "one ASCII host name in each entry, without a scheme, a port or a wildcard"}},
		{c.AltDAAddress == "" || altDAAddress.Addr().IsLoopback(), invalidValueError{"alt_da_address", c.AltDAAddress, "a loopback IP:PORT"}},
		{c.TokenFile != "" && !cli.HasTilde(c.TokenFile), invalidValueError{"token_file", c.TokenFile, expectedPath}},
		{new(slog.Level).UnmarshalText([]byte(c.LogLevel)) == nil, invalidValueError{"log_level", c.LogLevel, "debug, info, warn or error"}},
		{c.LogFormat == "text" || c.LogFormat == "json", invalidValueError{"log_format", c.LogFormat, "text or json"}},
	} {
		if !check.isValid {
			return &check.invalidValueError
		}
	}
	return nil
}

// GetMaxQueueBytes returns MaxQueueMiB in bytes.
func (c Config) GetMaxQueueBytes() int64 { return int64(c.MaxQueueMiB) << 20 }

// GetBudget returns the budgets of a valid configuration.
func (c Config) GetBudget() core.Budget {
	trafficBytes, _ := parseBudget(c.TrafficBudget)
	diskBytes, _ := parseBudget(c.DiskBudget)
	return core.Budget{TrafficBytes: trafficBytes, DiskBytes: diskBytes, IsOnlySentCounted: c.TrafficCounted == trafficCountedSent, ResetDay: c.TrafficResetDay}
}

// parseBudget returns 0 for no budget, which "0" means as for the other keys.
func parseBudget(text string) (int64, error) {
	if text == "" || text == "0" {
		return 0, nil
	}
	return units.ParseBytes(text)
}

func isInvalidAddress(address string) bool {
	return !isHostAndPort(address) && network.ValidateAddress(address) != nil
}

func isUndialableAddress(address string) bool {
	converted := network.ConvertAddress(address)
	if network.ValidateAddress(converted) != nil {
		return true
	}
	parts := strings.Split(converted, "/") // "/ip4/HOST/udp/PORT/quic-v1"
	ip, _ := netip.ParseAddr(parts[min(2, len(parts)-1)])
	return len(parts) != 6 || isInvalidHost(parts[2]) || ip.IsUnspecified() || strings.Trim(parts[4], "0") == ""
}

func isInvalidHost(host string) bool {
	ip, _ := netip.ParseAddr(strings.Trim(host, "[]"))
	return !ip.IsValid() && !hostNamePattern.MatchString(host)
}

func isHostAndPort(address string) bool {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	return err == nil
}

// ResolvePath returns the location of a path that a Config holds.
func ResolvePath(dataDirectory, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dataDirectory, path)
}
