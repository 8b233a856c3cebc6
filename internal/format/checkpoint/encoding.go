package checkpoint

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	formatVersion    = 2
	checkpointDomain = "colonnade/checkpoint/v1"
	idBytes          = 8 + len(round.Hash{})
	gapBytes         = idBytes + 8
	// prefixBytes is the size of the fields that both formats start with.
	prefixBytes = 1 + round.TermBytes + idBytes + 8 + 8
)

var (
	// ErrInvalid is wrapped by every error about a checkpoint or a proof. Such an
	// error also wraps round.ErrUnverifiable if an honest node may have sent the input.
	ErrInvalid = errors.New("invalid checkpoint")
	// ErrReplaced reports a checkpoint from before the base of a configuration update.
	ErrReplaced = fmt.Errorf("%w, because a configuration update has replaced it", round.ErrUnverifiable)
)

// EncodeContents returns, with big-endian integers: version (1 byte), Term (88),
// Round as number (8) and hash (32), FirstRound (8), FirstSealedRound (8), Revision (8),
// the size of the gaps (3), each gap as Previous (40) and Last (8), and EncodeSections.
// Format 1, which is only decoded, has nothing but the gaps after FirstSealedRound.
func (c Contents) EncodeContents() []byte {
	encoded := appendID(append([]byte{formatVersion}, c.Term.Encode()...), c.Round)
	encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, c.FirstRound), c.FirstSealedRound)
	builder := cryptobyte.NewBuilder(binary.BigEndian.AppendUint64(encoded, c.Revision))
	builder.AddUint24LengthPrefixed(func(gaps *cryptobyte.Builder) {
		for _, gap := range c.Gaps {
			gaps.AddBytes(binary.BigEndian.AppendUint64(appendID(nil, gap.Previous), gap.Last))
		}
	})
	return append(builder.BytesOrPanic(), c.EncodeSections()...)
}

func appendID(encoded []byte, id round.ID) []byte {
	return append(binary.BigEndian.AppendUint64(encoded, id.Number), id.Hash[:]...)
}

func decodeID(encoded []byte) round.ID {
	return round.ID{Number: binary.BigEndian.Uint64(encoded), Hash: round.Hash(encoded[8:])}
}

func getSignedMessage(domain string, networkID, hash round.Hash) []byte {
	return slices.Concat([]byte(domain), networkID[:], hash[:])
}

// Sign returns the checkpoint with these contents. key is the publisher key.
func (c Contents) Sign(key ed25519.PrivateKey, networkID round.Hash) *Checkpoint {
	body := c.EncodeContents()
	signed := &Checkpoint{Contents: c, Hash: sha256.Sum256(body)}
	signed.encoded = slices.Concat(body, ed25519.Sign(key, getSignedMessage(checkpointDomain, networkID, signed.Hash)))
	return signed
}

// Encode returns the encoded contents and the signature (64 bytes) over
// "colonnade/checkpoint/v1", the network ID and Hash. The caller must not modify the
// result. It is nil for a nil checkpoint, and for that of GetBase.
func (c *Checkpoint) Encode() []byte {
	if c == nil {
		return nil
	}
	return c.encoded
}

// decodeContents may return a partial result with an error.
func decodeContents(body []byte) (*Checkpoint, error) {
	if len(body) > 0 && body[0] > formatVersion {
		return nil, fmt.Errorf("%w: version %d %w", ErrInvalid, body[0], round.ErrUnverifiable)
	}
	if len(body) < prefixBytes || body[0] == 0 {
		return nil, fmt.Errorf("%w: %d bytes are not contents of version 1 to %d", ErrInvalid, len(body), formatVersion)
	}
	term, fields := body[1:][:round.TermBytes], body[1+round.TermBytes:]
	c := &Checkpoint{Hash: sha256.Sum256(body), Contents: Contents{
		Term: round.DecodeTerm(term), Round: decodeID(fields), FirstRound: binary.BigEndian.Uint64(fields[idBytes:]),
		FirstSealedRound: binary.BigEndian.Uint64(fields[idBytes+8:]),
	}}
	if last := c.Round.Number; last > math.MaxInt64 || c.FirstRound-1 > last || c.FirstSealedRound == 0 {
		return nil, fmt.Errorf("%w: first round %d, first sealed round %d or round %d is out of range",
			ErrInvalid, c.FirstRound, c.FirstSealedRound, last)
	}
	if body[0] == 1 {
		return c, c.readGaps(body[prefixBytes:])
	}
	input, gaps := cryptobyte.String(body[prefixBytes:]), cryptobyte.String(nil)
	if !input.ReadUint64(&c.Revision) || !input.ReadUint24LengthPrefixed(&gaps) {
		return nil, fmt.Errorf("%w: contents of %d bytes end before their last gap", ErrInvalid, len(body))
	}
	var err error
	c.Sections, err = DecodeSections(input)
	return c, cmp.Or(c.readGaps(gaps), err)
}

func (c *Contents) readGaps(gaps []byte) error {
	if len(gaps)%gapBytes != 0 || len(gaps) > MaxGapCount*gapBytes {
		return fmt.Errorf("%w: %d bytes are not at most %d whole gaps", ErrInvalid, len(gaps), MaxGapCount)
	}
	lowest := c.FirstRound - 1
	for encoded := range slices.Chunk(gaps, gapBytes) {
		gap := Gap{Previous: decodeID(encoded), Last: binary.BigEndian.Uint64(encoded[idBytes:])}
		if gap.Previous.Number < lowest || gap.Last <= gap.Previous.Number || gap.Last >= c.Round.Number {
			return fmt.Errorf("%w: gap %d is empty, out of order or out of range", ErrInvalid, len(c.Gaps))
		}
		c.Gaps, lowest = append(c.Gaps, gap), gap.Last+1
	}
	return nil
}

// DecodeContents is the inverse of Contents.EncodeContents.
func DecodeContents(encoded []byte) (Contents, error) {
	c, err := decodeContents(encoded)
	if err != nil {
		return Contents{}, err
	}
	return c.Contents, nil
}

// Decode parses encoded, which it retains, and does not check the signature.
func Decode(encoded []byte) (*Checkpoint, error) {
	c, err := decodeContents(encoded[:max(0, len(encoded)-ed25519.SignatureSize)])
	if err != nil {
		return nil, err
	}
	c.encoded = encoded
	return c, nil
}

// Verify is Decode with a check of the signature. The result is only a proposal:
// readers use VerifyProof.
func Verify(file *network.File, encoded []byte) (*Checkpoint, error) {
	c, err := Decode(encoded)
	if err != nil {
		return nil, err
	}
	configuration, err := file.GetTermConfiguration(c.Term)
	if err == nil && c.IsReplaced(file) {
		err = ErrReplaced
	}
	if err != nil {
		return nil, fmt.Errorf("%w: term %s %w", ErrInvalid, c.Term, err)
	}
	message := getSignedMessage(checkpointDomain, file.NetworkID, c.Hash)
	if !signature.Verify(configuration.PublisherKey, message, encoded[len(encoded)-ed25519.SignatureSize:]) {
		return nil, file.ClassifySignatureError(c.Term.Configuration, fmt.Errorf("%w: signature in term %s is not the publisher's", ErrInvalid, c.Term))
	}
	return c, nil
}

// IsReplaced reports whether the base of file overrides c. A base that names only a
// header overrides the checkpoints beyond that header.
func (c Contents) IsReplaced(file *network.File) bool {
	base := file.Base
	return c.Term.Configuration < base.Version &&
		(len(base.Checkpoint) > 0 || base.Header == nil || c.Round.Number > base.Header.Number)
}

// IsAtBase reports whether file has a base, and c counts no later round. c may be nil.
func (c *Checkpoint) IsAtBase(file *network.File) bool {
	base := file.Base
	return base.Version > 0 && (c == nil || c.Round.Number == 0 || base.Header != nil && c.Round.Number <= base.Header.Number)
}

// GetBase returns the checkpoint that the last update with a base names, or nil. The
// registry key's signature commits it, so it has no proof.
func GetBase(file *network.File) *Checkpoint {
	base, err := decodeContents(file.Base.Checkpoint)
	if err != nil {
		return nil
	}
	// This term is above those of earlier configurations, and below every elected one of its own.
	base.Term = round.Term{Configuration: file.Base.Version}
	if file.TokenDiscardVersion == file.Base.Version {
		base.Tokens = Tokens{}
	}
	return base
}
