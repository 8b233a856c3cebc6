package network

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const formatVersion = 1

type document struct {
	Version       int                 `toml:"version" comment:"Colonnade network file. It is public. Edit only its bootstrap entries; 'colonnade network update' changes the rest."`
	NetworkID     round.Hash          `toml:"network_id"`
	PublisherKey  round.Hash          `toml:"publisher_key"`
	RegistryKey   round.Hash          `toml:"registry_key"`
	Scheme        string              `toml:"scheme"`
	MaxBlobs      int                 `toml:"max_blobs"`
	StripeRows    int                 `toml:"stripe_rows"`
	RoundInterval Duration            `toml:"round_interval"`
	Retention     Duration            `toml:"retention"`
	StakePerGroup uint64              `toml:"stake_per_group"`
	Bootstrap     []bootstrapDocument `toml:"bootstrap,omitempty"`
}

type bootstrapDocument struct {
	PublicKey round.Hash `toml:"public_key"`
	Addresses []string   `toml:"addresses"`
}

// Duration is a time.Duration whose text may also be whole days, such as "18d".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) {
	if d.Duration > 0 && d.Duration%day == 0 {
		return fmt.Appendf(nil, "%dd", d.Duration/day), nil
	}
	return []byte(d.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if digits, isDays := strings.CutSuffix(string(text), "d"); isDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(digits, 10, 16)
		d.Duration = time.Duration(dayCount) * day
	} else {
		d.Duration, err = time.ParseDuration(string(text))
	}
	if err != nil {
		return fmt.Errorf("%.40q is not a duration such as \"12s\" or \"18d\"", text)
	}
	return nil
}

// Set implements pflag.Value.
func (d *Duration) Set(text string) error { return d.UnmarshalText([]byte(text)) }

// Type implements pflag.Value.
func (*Duration) Type() string { return "duration" }

// Load reads and validates a network file, and applies the updates beside it.
func Load(path string) (*File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read network file: %w", err)
	}
	file, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("network file %s: %w", path, err)
	}
	file.Path = path
	updated, err := readSibling(file, UpdatesFileName, file.ApplyUpdates)
	if err != nil {
		return nil, err
	}
	return cmp.Or(updated, file), nil
}

// Parse parses and validates the text of a network file.
func Parse(text []byte) (*File, error) {
	text, err := io.ReadAll(textfile.NewReader(bytes.NewReader(text)))
	if err != nil {
		return nil, err
	}
	if len(bytes.TrimSpace(bytes.Trim(text, "\x00"))) == 0 {
		return nil, errors.New("the file is empty; get it again from the cooperative")
	}
	var parsed document
	if err := textfile.DecodeTOML(text, &parsed); err != nil {
		return nil, err
	}
	var zero round.Hash
	switch {
	case parsed.Version == 0:
		return nil, fmt.Errorf("version is missing or 0, expected %d; this may be no network file", formatVersion)
	case parsed.Version != formatVersion:
		return nil, fmt.Errorf("version is %d, expected %d", parsed.Version, formatVersion)
	case parsed.NetworkID == zero || parsed.PublisherKey == zero || parsed.RegistryKey == zero:
		return nil, errors.New("network_id, publisher_key and registry_key are all required")
	}
	file := &File{RegistryKey: parsed.RegistryKey[:]}
	file.NetworkID, file.PublisherKey = parsed.NetworkID, parsed.PublisherKey[:]
	err = file.applySettings(Settings{
		Scheme: parsed.Scheme, MaxRows: parsed.MaxBlobs, StripeRows: parsed.StripeRows,
		Interval: parsed.RoundInterval.Duration, Retention: parsed.Retention.Duration, StakePerGroup: parsed.StakePerGroup,
	})
	if err != nil {
		return nil, err
	}
	for index, entry := range parsed.Bootstrap {
		if entry.PublicKey == zero {
			return nil, fmt.Errorf("bootstrap entry %d: public_key is required", index+1)
		}
		node := BootstrapNode{PublicKey: entry.PublicKey[:], Addresses: entry.Addresses}
		if err := node.validateAddresses(); err != nil {
			return nil, fmt.Errorf("bootstrap entry %d: %w", index+1, err)
		}
		file.Bootstrap = append(file.Bootstrap, node)
	}
	file.Bootstrap = MergeBootstrapNodes(file.Bootstrap)
	return file, nil
}

// New returns the file of a new network without bootstrap nodes.
func New(networkID round.Hash, publisherKey, registryKey ed25519.PublicKey, settings Settings) (*File, error) {
	file := &File{RegistryKey: registryKey}
	file.NetworkID, file.PublisherKey = networkID, publisherKey
	maxRows := cmp.Or(settings.MaxRows, DefaultMaxRows)
	err := file.applySettings(Settings{
		Scheme: cmp.Or(settings.Scheme, DefaultScheme), MaxRows: maxRows,
		StripeRows: cmp.Or(settings.StripeRows, min(DefaultStripeRows, maxRows)),
		Interval:   cmp.Or(settings.Interval, DefaultInterval), Retention: cmp.Or(settings.Retention, DefaultRetention),
		StakePerGroup: cmp.Or(settings.StakePerGroup, DefaultStakePerGroup),
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Encode is the inverse of Parse. Of the updates, only the bootstrap list shows.
func (f *File) Encode() ([]byte, error) {
	o := f.getOriginal()
	encoded := document{
		Version: formatVersion, NetworkID: o.NetworkID, PublisherKey: round.Hash(o.PublisherKey), RegistryKey: round.Hash(o.RegistryKey),
		Scheme: o.Scheme, MaxBlobs: o.MaxRows, StripeRows: o.StripeRows, StakePerGroup: o.StakePerGroup,
		RoundInterval: Duration{o.Interval}, Retention: Duration{o.GetRetention()},
	}
	for _, node := range f.Bootstrap {
		encoded.Bootstrap = append(encoded.Bootstrap, bootstrapDocument{PublicKey: round.Hash(node.PublicKey), Addresses: node.Addresses})
	}
	return toml.Marshal(encoded)
}
