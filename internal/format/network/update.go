package network

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// MaxUpdateBytes bounds one encoded configuration update. The largest base checkpoint takes half of it.
	MaxUpdateBytes = 512 << 10

	updateDomain      = "colonnade/configuration/v1"
	updatePrefixBytes = 8 + 4
)

var (
	// ErrInvalidUpdate is wrapped by every error about an update's encoding, signature or content.
	ErrInvalidUpdate = errors.New("invalid configuration update")
	// ErrConflictingUpdate reports an update of another branch. As the result of File.SelectBranch,
	// it reports that neither branch supersedes the other.
	ErrConflictingUpdate = fmt.Errorf("configuration update %w, because it conflicts with another update", round.ErrUnverifiable)
)

// Change is the content of a configuration update. A zero field changes nothing.
type Change struct {
	// NewestRound is the network's newest round at the time of signing.
	NewestRound round.Number `json:"newest_round"`
	// PublisherKey revokes the current key. It requires HasBase.
	PublisherKey     ed25519.PublicKey   `json:"publisher_key,omitempty"`
	RegistryKey      ed25519.PublicKey   `json:"registry_key,omitempty"`
	MaxRows          int                 `json:"max_blobs,omitempty"`
	Interval         time.Duration       `json:"interval_nanoseconds,omitempty"`
	AddedBootstrap   []BootstrapNode     `json:"added_bootstrap,omitempty"`
	RemovedBootstrap []ed25519.PublicKey `json:"removed_bootstrap,omitempty"`
	// IsSuspended sets File.IsSuspended until the next update.
	IsSuspended bool `json:"is_suspended,omitempty"`
	// Committee is an encoded replacement committee. It requires HasBase.
	Committee []byte `json:"committee,omitempty"`
	// RecoveryNonces sets CommitteeReplacement.RecoveryNonces. It requires Committee.
	RecoveryNonces []uint64 `json:"recovery_nonces,omitempty"`
	// HasBase makes the chain continue from BaseHeader, or from round 1 if that is empty.
	HasBase    bool   `json:"has_base,omitempty"`
	BaseHeader []byte `json:"base_header,omitempty"`
	// IsBaseChosen is set if the operator has named the base, and so has given up the later rounds knowingly.
	IsBaseChosen bool `json:"is_base_chosen,omitempty"`
	// BaseCheckpoint is the encoded contents of the checkpoint from which the chain
	// continues, if the network has one. It requires HasBase.
	BaseCheckpoint []byte `json:"base_checkpoint,omitempty"`
	// Anchors has the concatenated IDs of accepted, superseded headers. They have neither
	// a certificate nor a descendant that could prove them once their key is revoked.
	Anchors []byte `json:"anchors,omitempty"`
	// CommitteeRanges is the encoded round.CommitteeRanges of the registry keys before RegistryKey. VerifiedCommittees
	// has the hashes of the committees that may have acted after its last round. See File.CheckCommittee.
	CommitteeRanges    []byte       `json:"committee_ranges,omitempty"`
	VerifiedCommittees []round.Hash `json:"genuine_committees,omitempty"`
	// LaunchNonce is HashLaunchSecret of a random text, so two launches from the same backup sign different updates.
	LaunchNonce string `json:"launch_nonce,omitempty"`
	// LaunchRound is the last round whose decision a launch keeps. Only an archive may still have the later ones.
	LaunchRound round.Number `json:"launch_round,omitempty"`
	// LaunchParentVersion is the configuration under which LaunchRound was decided. The chain continues from no launch after it.
	LaunchParentVersion uint64 `json:"launch_parent_version,omitempty"`
	// TermTag is random in a launch or a committee replacement, and 0 in those of earlier releases. See round.Recovery.
	TermTag uint16 `json:"term_tag,omitempty"`
	// OperatorKey replaces the operator's token by the one with this public key; see package tokens.
	OperatorKey round.Hash `json:"operator_key,omitzero"`
	// DiscardsTokens starts the token log again. It requires HasBase.
	DiscardsTokens bool `json:"discards_tokens,omitempty"`
}

// HashLaunchSecret returns the Change.LaunchNonce of secret. Only the signer of a launch can show that secret to a publisher.
func HashLaunchSecret(secret string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte("colonnade/launch-secret/v1"+secret)))
}

// IsRecovery reports whether c is a launch or a committee replacement.
func (c Change) IsRecovery() bool { return c.LaunchNonce != "" || len(c.Committee) > 0 }

// updateBody is the signed content of an update.
//
// An update is encoded as its version (8 bytes, big-endian), the length of the
// body (4), the body as JSON, and the signature (64) of the registry key in force
// before it over a domain string, the network ID and those fields. Unknown keys of
// the body are ignored. A list of updates is their concatenation.
type updateBody struct {
	// Previous is the SHA-256 of the previous update, or File.GetDigest for the first.
	Previous round.Hash `json:"previous"`
	Change
}

// appliedUpdate is an encoded update with the registry key that signed it.
type appliedUpdate struct {
	version                                  uint64
	rotatesPublisherKey, resetsOperatorToken bool
	// isRecovery is set for a launch or a committee replacement.
	isRecovery         bool
	encoded            []byte
	hash               round.Hash
	signingKey         ed25519.PublicKey
	verifiedCommittees verifiedCommittees
}

// Base is a header from which the registry key made the chain continue.
type Base struct {
	// Version is the update that named Header, or 0 if none named a base.
	Version uint64
	// PreviousVersion is the Version of the base before this one, or 0.
	PreviousVersion uint64
	// Header is nil if the chain continues with round 1.
	Header *round.Header
	// Checkpoint is Change.BaseCheckpoint; see checkpoint.GetBase.
	Checkpoint []byte
}

// SelectParent returns the parent of a term's first round, given the newest
// header among its grants, or nil.
func (b Base) SelectParent(newest *round.Header) *round.Header {
	if newest == nil || newest.Term.Configuration < b.Version {
		return b.Header
	}
	return newest
}

// CommitteeReplacement seats a committee without the consent of earlier ones.
type CommitteeReplacement struct {
	// Version is the update that replaced the committee, or 0 if none did. A term
	// of that configuration or a later one needs no grant from an earlier committee.
	Version   uint64
	Committee []byte
	// RecoveryNonces are those that seats without an intact vote reported before the update was signed. A nonce
	// lasts only until its readmission or the loss of its store, so a voter that still reports it has lost no grant
	// or vote of this committee.
	RecoveryNonces []uint64
}

// getOriginal returns the file without updates.
func (f *File) getOriginal() *File { return cmp.Or(f.original, f) }

// GetRegistryKey returns the registry key of a configuration version, which is
// the current key for every version that is not superseded.
func (f *File) GetRegistryKey(version uint64) ed25519.PublicKey {
	if count := f.CountUpdatesUpTo(version); count < len(f.updates) {
		return f.updates[count].signingKey
	}
	return f.RegistryKey
}

// EncodeUpdates returns all updates in the form that ApplyUpdates takes.
func (f *File) EncodeUpdates() []byte { return slices.Concat(f.ListUpdatesAfter(0)...) }

// ListUpdatesAfter returns the encoded updates with a higher version than version.
func (f *File) ListUpdatesAfter(version uint64) (updates [][]byte) {
	for _, update := range f.updates[f.CountUpdatesUpTo(version):] {
		updates = append(updates, update.encoded)
	}
	return updates
}

// GetConfigurationHash returns a hash that covers the parameters and every update.
func (f *File) GetConfigurationHash() round.Hash {
	if len(f.updates) == 0 {
		return f.GetDigest()
	}
	return f.updates[len(f.updates)-1].hash
}

// WithoutUpdates returns the file as it is before its first update.
func (f *File) WithoutUpdates() *File { return f.getOriginal() }

// SignUpdate is SignUpdateAt for the next version.
func (f *File) SignUpdate(key ed25519.PrivateKey, change Change) (*File, error) {
	return f.SignUpdateAt(key, f.GetConfigurationVersion()+1, change)
}

// SignUpdateAt returns a copy of f with one more update. key is the current registry key, and version exceeds f's.
func (f *File) SignUpdateAt(key ed25519.PrivateKey, version uint64, change Change) (*File, error) {
	body, err := json.Marshal(updateBody{Previous: f.GetConfigurationHash(), Change: change})
	if err != nil {
		return nil, err
	}
	encoded := binary.BigEndian.AppendUint64(nil, version)
	encoded = append(binary.BigEndian.AppendUint32(encoded, uint32(len(body))), body...)
	return f.ApplyUpdates(append(encoded, ed25519.Sign(key, f.getSignedMessage(encoded))...))
}

func (f *File) getSignedMessage(unsigned []byte) []byte {
	return slices.Concat([]byte(updateDomain), f.NetworkID[:], unsigned)
}

// ApplyUpdates verifies a list of updates of f's branch and returns a copy of f with
// those that it lacks, or f itself if it lacks none. It never modifies f.
func (f *File) ApplyUpdates(encoded []byte) (*File, error) {
	current := f
	for len(encoded) > 0 {
		if len(encoded) < updatePrefixBytes {
			return nil, fmt.Errorf("%w: list ends with %d extra bytes", ErrInvalidUpdate, len(encoded))
		}
		version := binary.BigEndian.Uint64(encoded)
		size := updatePrefixBytes + int64(binary.BigEndian.Uint32(encoded[8:])) + ed25519.SignatureSize
		var err error
		switch known := current.GetConfigurationVersion(); {
		case size > int64(min(len(encoded), MaxUpdateBytes)):
			err = fmt.Errorf("%w: size is %d bytes, expected at most %d", ErrInvalidUpdate, size, min(len(encoded), MaxUpdateBytes))
		case version == 0 || version > math.MaxInt64:
			err = fmt.Errorf("%w: expected version 1 to %d", ErrInvalidUpdate, int64(math.MaxInt64))
		case version > known:
			current, err = current.applyUpdate(version, slices.Clone(encoded[:size]))
		case !current.HasVersion(version) || !slices.Equal(encoded[:size], current.updates[current.CountUpdatesUpTo(version)-1].encoded):
			err = ErrConflictingUpdate
		}
		if err != nil {
			return nil, fmt.Errorf("version %d: %w", version, err)
		}
		encoded = encoded[size:]
	}
	return current, nil
}

func (f *File) applyUpdate(version uint64, encoded []byte) (*File, error) {
	unsigned := encoded[:len(encoded)-ed25519.SignatureSize]
	var body updateBody
	if err := json.Unmarshal(unsigned[updatePrefixBytes:], &body); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	// Another predecessor may have named another key, so this check comes first.
	if body.Previous != f.GetConfigurationHash() {
		return nil, ErrConflictingUpdate
	}
	if !signature.Verify(f.RegistryKey, f.getSignedMessage(unsigned), encoded[len(unsigned):]) {
		return nil, fmt.Errorf("%w: signature is not that of the current registry key", ErrInvalidUpdate)
	}
	ranges, err := round.DecodeCommitteeRanges(body.CommitteeRanges)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	previous, err := f.GetConfiguration(f.GetConfigurationVersion())
	previous.NextVersion, previous.EndRound = version, body.NewestRound
	next := *f
	next.original, next.IsSuspended = f.getOriginal(), body.IsSuspended
	next.updates = append(slices.Clone(f.updates), appliedUpdate{
		version: version, rotatesPublisherKey: len(body.PublisherKey) > 0, resetsOperatorToken: body.OperatorKey != round.Hash{}, isRecovery: body.IsRecovery(),
		encoded: encoded, hash: sha256.Sum256(encoded), signingKey: f.RegistryKey, verifiedCommittees: verifiedCommittees{ranges, body.VerifiedCommittees},
	})
	next.EarlierConfigurations = append(slices.Clone(f.EarlierConfigurations), previous)
	if body.LaunchNonce != "" {
		next.LaunchVersion, next.LaunchNonce = next.GetConfigurationVersion(), body.LaunchNonce
		next.LaunchRound, next.LaunchParentVersion = body.LaunchRound, body.LaunchParentVersion
	}
	if body.IsRecovery() && body.TermTag != 0 {
		next.Recoveries = append(slices.Clip(f.Recoveries), round.Recovery{Version: version, TermTag: body.TermTag})
	}
	if body.OperatorKey != (round.Hash{}) {
		next.OperatorKeys, next.OperatorKeyVersion = append(slices.Clip(f.OperatorKeys), body.OperatorKey), version
	}
	err = errors.Join(err, next.applyBase(body.Change), next.applyKeys(body.Change), next.applyLimits(body.Change), next.applyBootstrap(body.Change))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	return &next, nil
}

func (f *File) applyBase(change Change) (err error) {
	if !change.HasBase {
		if len(change.PublisherKey)+len(change.Committee) > 0 {
			return errors.New("a new publisher key or committee needs a base header")
		}
		return nil
	}
	f.Base = Base{Version: f.GetConfigurationVersion(), PreviousVersion: f.Base.Version, Checkpoint: change.BaseCheckpoint}
	f.BaseVersion = f.Base.Version
	if change.IsBaseChosen {
		f.ChosenBaseVersion = f.Base.Version
	}
	if change.DiscardsTokens {
		f.TokenDiscardVersion = f.Base.Version
	}
	if len(change.Committee) > 0 {
		f.CommitteeReplacement = CommitteeReplacement{Version: f.Base.Version, Committee: change.Committee, RecoveryNonces: change.RecoveryNonces}
	}
	if len(change.BaseHeader) > 0 {
		f.Base.Header, err = f.VerifyHeader(change.BaseHeader)
	}
	return err
}

func (f *File) applyKeys(change Change) error {
	for _, key := range []ed25519.PublicKey{change.PublisherKey, change.RegistryKey} {
		if len(key) != 0 && len(key) != ed25519.PublicKeySize {
			return fmt.Errorf("key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
		}
		for index, earlier := range f.EarlierConfigurations {
			if key.Equal(earlier.PublisherKey) || key.Equal(f.updates[index].signingKey) {
				return fmt.Errorf("key %#x is a key of configuration %d, expected a new key", []byte(key), f.GetVersionBefore(earlier.NextVersion))
			}
		}
	}
	if len(change.RegistryKey) > 0 {
		f.RegistryKey = change.RegistryKey
	}
	if len(change.PublisherKey) == 0 {
		return nil
	}
	isAnchor := map[round.ID]bool{}
	maps.Copy(isAnchor, f.IsAnchor)
	for _, id := range round.DecodeIDs(change.Anchors) {
		isAnchor[id] = true
	}
	f.PublisherKey, f.IsAnchor = change.PublisherKey, isAnchor
	for index := range f.EarlierConfigurations {
		// A base before an earlier rotation also shortens the range of that rotation's key.
		if earlier := &f.EarlierConfigurations[index]; !earlier.IsRevoked || earlier.LastHeader.IsNewerThan(f.Base.Header) {
			earlier.IsRevoked, earlier.LastHeader = true, f.Base.Header
		}
	}
	return nil
}

func (f *File) applyLimits(change Change) error {
	if change.MaxRows == 0 && change.Interval == 0 {
		return nil
	}
	return f.applySettings(Settings{
		Scheme: f.Scheme, StripeRows: f.StripeRows, StakePerGroup: f.StakePerGroup, Retention: f.GetRetention(),
		MaxRows: cmp.Or(change.MaxRows, f.MaxRows), Interval: cmp.Or(change.Interval, f.Interval),
	})
}

func (f *File) applyBootstrap(change Change) error {
	f.Bootstrap = slices.DeleteFunc(slices.Clone(f.Bootstrap), func(node BootstrapNode) bool {
		return slices.ContainsFunc(change.RemovedBootstrap, func(key ed25519.PublicKey) bool { return key.Equal(node.PublicKey) })
	})
	for _, node := range change.AddedBootstrap {
		if len(node.PublicKey) != ed25519.PublicKeySize {
			return fmt.Errorf("public key of a bootstrap node has %d bytes, expected %d", len(node.PublicKey), ed25519.PublicKeySize)
		}
		// The network file may have been edited after the update, so its addresses are dialed too.
		for _, listed := range f.getOriginal().Bootstrap {
			if listed.PublicKey.Equal(node.PublicKey) && len(node.Addresses) > 0 {
				node = MergeBootstrapNodes([]BootstrapNode{node, listed})[0]
			}
		}
		if err := f.SetBootstrapNode(node); err != nil {
			return err
		}
	}
	return nil
}
