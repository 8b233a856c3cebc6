package daemon

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/node"
)

// addressFileName holds the bound API address of the running node. A flag of its command
// line can override the configuration, and no other process sees that flag.
const addressFileName = "api-address"

// recordAPIAddress needs no sync, because the record ends with the process. It returns the function that removes it.
func (d *Daemon) recordAPIAddress() (removeRecord func()) {
	path := filepath.Join(d.DataDirectory, addressFileName)
	if err := os.WriteFile(path, []byte(strings.TrimPrefix(d.API.GetURL(), "http://")+"\n"), 0o600); err != nil {
		d.Logger.Warn("cannot record the API address, so 'colonnade status' may need --api", "error", err)
	}
	return func() { _ = os.Remove(path) } // The next start replaces it.
}

// FindAPIURL returns the URL at which this host reaches the API of the node in dataDirectory, which may be empty.
// That is the address that the node has bound, or else the one that it would bind without flags.
func FindAPIURL(dataDirectory string, lookupEnv func(string) (string, bool)) (string, error) {
	if dataDirectory != "" {
		text, _ := os.ReadFile(filepath.Join(dataDirectory, addressFileName)) // A stopped node has none.
		if bound, err := netip.ParseAddrPort(strings.TrimSpace(string(text))); err == nil {
			return formatLocalURL(bound.String())
		}
	}
	if address, _ := lookupEnv("COLONNADE_API_ADDRESS"); address != "" || dataDirectory == "" {
		return formatLocalURL(cmp.Or(address, node.DefaultConfig().APIAddress))
	}
	config, err := node.LoadConfig(dataDirectory)
	if err != nil {
		return "", err
	}
	return formatLocalURL(config.APIAddress)
}

// formatLocalURL replaces a wildcard by IPv4 loopback, which a wildcard socket of either family accepts.
func formatLocalURL(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("api_address is %q, expected HOST:PORT", address)
	}
	if ip, _ := netip.ParseAddr(host); host == "" || ip.IsUnspecified() {
		host = "127.0.0.1"
	}
	return "http://" + net.JoinHostPort(host, port), nil
}
