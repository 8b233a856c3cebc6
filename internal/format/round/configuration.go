package round

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
)

var (
	// ErrUnverifiable is wrapped by errors about input that an honest peer may
	// send: it has a newer format or configuration than the receiver knows, or a
	// key that the sender does not know to be revoked. It is no grounds for a ban.
	ErrUnverifiable = errors.New("cannot be verified")
	// ErrNewerConfiguration reports input that needs a configuration update.
	ErrNewerConfiguration = fmt.Errorf("%w without a newer configuration", ErrUnverifiable)
	// ErrRevokedKey reports a signature of a replaced key outside its range.
	ErrRevokedKey = fmt.Errorf("%w, because its key is revoked", ErrUnverifiable)
)

// Configuration holds what applies to the headers of one configuration version.
type Configuration struct {
	PublisherKey    ed25519.PublicKey
	MaxRows         int
	RetentionRounds uint64
	// NextVersion is the version of the update that followed, or 0 for the current version.
	NextVersion uint64
	// EndRound is the newest round when the next version was signed, or 0 for the
	// current version. A few later rounds may still have this version.
	EndRound Number
	// IsRevoked is set once PublisherKey is replaced. LastHeader is then the last
	// valid header of that key, or nil if it has none.
	IsRevoked  bool
	LastHeader *Header
}

// IsKeyRevoked reports whether the publisher key of a configuration version was
// replaced. Whoever has that key can still sign a second header for an old round
// number, so a member stores such a header only as an ancestor of a valid one.
func (p Parameters) IsKeyRevoked(version uint64) bool {
	return version < p.GetConfigurationVersion() && p.EarlierConfigurations[p.CountUpdatesUpTo(version)].IsRevoked
}

// IsHeaderRevoked reports whether header has a revoked key, and is neither the last
// valid header of that key, nor before it, nor an anchor.
func (p Parameters) IsHeaderRevoked(header *Header) bool {
	if !p.IsKeyRevoked(header.Term.Configuration) {
		return false
	}
	last := p.EarlierConfigurations[p.CountUpdatesUpTo(header.Term.Configuration)].LastHeader
	return last == nil || header.ID != last.ID && (header.Number >= last.Number && !p.IsAnchor[header.ID] || header.IsNewerThan(last))
}

// GetWindowRounds estimates the round count of the retention window that ends at newest, and decides no expiry. It is
// at least RetentionRounds. Each round takes the share of the window that its configuration's interval had.
func (p Parameters) GetWindowRounds(newest Number) uint64 {
	// remainingCount is the part of the window before end, in rounds of a window of windowCount.
	end, remainingCount, windowCount := newest, p.RetentionRounds, p.RetentionRounds
	for _, earlier := range slices.Backward(p.EarlierConfigurations) {
		laterCount := end - min(end, earlier.EndRound)
		if laterCount >= remainingCount {
			break
		}
		end -= laterCount
		high, low := bits.Mul64(remainingCount-laterCount, earlier.RetentionRounds)
		quotient, remainder := bits.Div64(high, low, windowCount)
		remainingCount, windowCount = quotient+min(remainder, 1), earlier.RetentionRounds
	}
	return max(p.RetentionRounds, newest-end+remainingCount)
}

// GetMaxWindowRounds is an upper bound of GetWindowRounds.
// After a change of the interval, the higher of both lengths applies until the rounds from before the change have left it.
func (p Parameters) GetMaxWindowRounds(newest Number) uint64 {
	roundCount := p.RetentionRounds
	for _, earlier := range p.EarlierConfigurations {
		if newest-min(newest, earlier.EndRound) < earlier.RetentionRounds {
			roundCount = max(roundCount, earlier.RetentionRounds)
		}
	}
	return roundCount
}

// VerifyHeader parses encoded and checks its network ID, and its row count and
// signature by the configuration that its term names. An error wraps either
// ErrInvalidHeader or ErrUnverifiable.
func (p Parameters) VerifyHeader(encoded []byte) (*Header, error) {
	if len(encoded) > 0 && encoded[0] > headerVersion2 {
		return nil, fmt.Errorf("header of version %d %w", encoded[0], ErrUnverifiable)
	}
	header, err := DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	configuration, err := p.GetTermConfiguration(header.Term)
	switch {
	case header.NetworkID != p.NetworkID:
		return nil, fmt.Errorf("%w: network ID is %s, expected %s", ErrInvalidHeader, header.NetworkID, p.NetworkID)
	case err != nil:
		return nil, fmt.Errorf("header of round %d %w", header.Number, err)
	case header.RowCount() > configuration.MaxRows:
		return nil, fmt.Errorf("%w: row count %d exceeds max_blobs %d", ErrInvalidHeader, header.RowCount(), configuration.MaxRows)
	case !signature.Verify(configuration.PublisherKey, getSignedMessage(header.Hash), header.Signature):
		return nil, p.ClassifySignatureError(header.Term.Configuration,
			fmt.Errorf("%w: signature of round %d is not the publisher's", ErrInvalidHeader, header.Number))
	case header.Number > math.MaxInt64: // Arithmetic on higher numbers overflows.
		return nil, fmt.Errorf("header of round %d %w, because no reference can name that number", header.Number, ErrUnverifiable)
	case p.IsHeaderRevoked(header):
		return nil, fmt.Errorf("header of round %d %w", header.Number, ErrRevokedKey)
	}
	return header, nil
}

// VerifyLiveHeader is VerifyHeader for a header that nobody asked for. It refuses
// every header of a revoked key.
func (p Parameters) VerifyLiveHeader(encoded []byte) (*Header, error) {
	header, err := p.VerifyHeader(encoded)
	if err == nil && p.IsKeyRevoked(header.Term.Configuration) {
		return nil, fmt.Errorf("header of round %d %w", header.Number, ErrRevokedKey)
	}
	return header, err
}
