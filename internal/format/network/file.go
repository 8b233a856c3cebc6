package network

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// The defaults of a new network.
const (
	DefaultScheme        = "kzg"
	DefaultMaxRows       = 48
	DefaultStripeRows    = 8
	DefaultInterval      = 12 * time.Second
	DefaultRetention     = 18 * day
	DefaultStakePerGroup = 32
)

const (
	day          = 24 * time.Hour
	minInterval  = 10 * time.Millisecond
	maxRetention = 100 * 365 * day
)

// File is the content of a network file, with the configuration updates that are
// known applied to it. It is immutable once it is shared.
type File struct {
	round.Parameters
	RegistryKey ed25519.PublicKey
	// Scheme names the commitment scheme: "kzg" or "sha256".
	Scheme string
	// StakePerGroup is the stake that requires one custody group.
	StakePerGroup uint64
	Bootstrap     []BootstrapNode
	// Path is the file that Load read. It is empty for a File built in memory.
	Path string

	// IsSuspended is set while no term may start. It stops acknowledgements, so
	// that the next update can name a base header that none of them exceeds.
	IsSuspended          bool
	Base                 Base
	CommitteeReplacement CommitteeReplacement
	// LaunchNonce, LaunchRound and LaunchParentVersion are those of the Change of the update LaunchVersion.
	LaunchNonce         string
	LaunchRound         round.Number
	LaunchParentVersion uint64
	// OperatorKeys holds each Change.OperatorKey, in order. OperatorKeyVersion is the update of the last.
	OperatorKeys       []round.Hash
	OperatorKeyVersion uint64
	// TokenDiscardVersion is the last update with Change.DiscardsTokens, or 0.
	TokenDiscardVersion uint64

	// original is the file before its first update, or nil if it has none.
	original *File
	updates  []appliedUpdate
}

// BootstrapNode is a node that new nodes and clients contact first.
type BootstrapNode struct {
	PublicKey ed25519.PublicKey `json:"public_key"`
	// Addresses are multiaddresses without the /p2p suffix.
	Addresses []string `json:"addresses"`
}

// GetNodeID returns the bootstrap node's ID.
func (b BootstrapNode) GetNodeID() identity.NodeID { return identity.DeriveNodeID(b.PublicKey) }

// Settings are the constants that a network's creator chooses. A zero field
// selects its default.
type Settings struct {
	Scheme     string
	MaxRows    int
	StripeRows int
	Interval   time.Duration
	// Retention is rounded up to whole rounds.
	Retention     time.Duration
	StakePerGroup uint64
}

// GetRetention returns the length of the retention window, which no update changes.
func (f *File) GetRetention() time.Duration {
	return time.Duration(f.getOriginal().RetentionRounds) * f.getOriginal().Interval
}

// applySettings validates settings, without defaults, and copies them to f.
func (f *File) applySettings(settings Settings) error {
	switch {
	case settings.Scheme != "kzg" && settings.Scheme != "sha256":
		return fmt.Errorf("scheme is %q, expected \"kzg\" or \"sha256\"", settings.Scheme)
	case settings.MaxRows < 1 || settings.MaxRows > round.RowCountLimit:
		return fmt.Errorf("max_blobs is %d, expected 1 to %d", settings.MaxRows, round.RowCountLimit)
	case settings.StripeRows < 1 || settings.StripeRows > round.RowCountLimit:
		return fmt.Errorf("stripe_rows is %d, expected 1 to %d", settings.StripeRows, round.RowCountLimit)
	case settings.Interval < minInterval:
		return fmt.Errorf("round_interval is %s, expected at least %s", settings.Interval, minInterval)
	case settings.Retention < settings.Interval || settings.Retention > maxRetention:
		return fmt.Errorf("retention is %s, expected between round_interval (%s) and 100 years", settings.Retention, settings.Interval)
	case settings.StakePerGroup < 1 || settings.StakePerGroup > membership.MaxStake/round.ColumnCount:
		return fmt.Errorf("stake_per_group is %d, expected 1 to %d", settings.StakePerGroup, uint64(membership.MaxStake/round.ColumnCount))
	}
	f.Scheme, f.MaxRows, f.StripeRows = settings.Scheme, settings.MaxRows, settings.StripeRows
	f.Interval, f.StakePerGroup = settings.Interval, settings.StakePerGroup
	f.RetentionRounds = uint64((settings.Retention + settings.Interval - 1) / settings.Interval)
	return nil
}

func (b BootstrapNode) validateAddresses() error {
	if len(b.Addresses) == 0 {
		return errors.New("addresses is empty")
	}
	for _, address := range b.Addresses {
		if err := ValidateAddress(address); err != nil {
			return err
		}
	}
	return nil
}

// CheckDialable fails for an entry with which no dial can succeed. Files and updates of earlier releases may have one, and still load.
func (b BootstrapNode) CheckDialable() error {
	if id := identity.NodeID(b.PublicKey); !id.IsValidPublicKey() {
		return fmt.Errorf("%s is no public key, but may be a node ID; expected the public key that 'colonnade init' printed", id)
	}
	if err := b.validateAddresses(); err != nil {
		return err
	}
	for _, address := range b.Addresses {
		fields := strings.Split(address, "/") // The family, the host, "udp" and the port follow the first slash.
		ip, _ := netip.ParseAddr(fields[2])   // It is zero for a DNS name.
		ip = ip.Unmap()
		if ip.IsUnspecified() || ip.IsMulticast() || ip == netip.AddrFrom4([4]byte{255, 255, 255, 255}) || strings.Contains(address, "/udp/0/") {
			return fmt.Errorf("address %s cannot be dialed; expected the host and port at which others reach the node", address)
		}
	}
	return nil
}

// SetBootstrapNode validates node and adds it, or replaces the entry with its key.
func (f *File) SetBootstrapNode(node BootstrapNode) error {
	if err := node.validateAddresses(); err != nil {
		return err
	}
	if index := slices.IndexFunc(f.Bootstrap, func(other BootstrapNode) bool { return other.PublicKey.Equal(node.PublicKey) }); index >= 0 {
		f.Bootstrap[index] = node
	} else {
		f.Bootstrap = append(f.Bootstrap, node)
	}
	return nil
}

// MergeBootstrapNodes returns one entry for each key of lists, with all of its addresses, in order of appearance.
func MergeBootstrapNodes(lists ...[]BootstrapNode) (merged []BootstrapNode) {
	indexes := map[string]int{}
	for _, node := range slices.Concat(lists...) {
		index, isKnown := indexes[string(node.PublicKey)]
		if !isKnown {
			index, indexes[string(node.PublicKey)] = len(merged), len(merged)
			merged = append(merged, BootstrapNode{PublicKey: node.PublicKey})
		}
		for _, address := range node.Addresses {
			if !slices.Contains(merged[index].Addresses, address) {
				merged[index].Addresses = append(merged[index].Addresses, address)
			}
		}
	}
	return merged
}

// ConvertAddress returns the QUIC multiaddress of HOST:PORT. Any other text is
// returned unchanged.
func ConvertAddress(address string) string {
	host, port, err := net.SplitHostPort(address)
	if err != nil || strings.HasPrefix(address, "/") {
		return address
	}
	family := "dns"
	if ip, err := netip.ParseAddr(host); err == nil && ip.Is4() {
		family = "ip4"
	} else if err == nil {
		family = "ip6"
	}
	return fmt.Sprintf("/%s/%s/udp/%s/quic-v1", family, host, port)
}

// ValidateAddress checks that address is a QUIC multiaddress.
func ValidateAddress(address string) error {
	if _, err := multiaddr.NewMultiaddr(address); err != nil || !membership.IsValidAddress(address) || !strings.HasSuffix(address, "/quic-v1") {
		return fmt.Errorf("address %.100q is not a multiaddress such as /ip4/192.0.2.1/udp/7594/quic-v1", address)
	}
	return nil
}
