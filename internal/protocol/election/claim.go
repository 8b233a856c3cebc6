package election

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	claimDomain = "colonnade/claim/v1"
	claimBytes  = round.TermBytes + ed25519.SignatureSize
)

// claim is the publisher key's statement that a node asks for a term. Because it
// is signed, no member can invent a higher term. The zero value has term 0.
//
// It consists of the term and the signature over claimDomain, the network ID and the term.
type claim [claimBytes]byte

func signClaim(config *core.Config, term round.Term) (signed claim) {
	copy(signed[:], term.Encode())
	copy(signed[round.TermBytes:], ed25519.Sign(config.PublisherPrivateKey, signed.getSignedMessage(config.NetworkID)))
	return signed
}

// verifyClaim parses a claim and checks it with the publisher key of its configuration.
func verifyClaim(parameters round.Parameters, encoded []byte) (claim, error) {
	if len(encoded) != claimBytes {
		return claim{}, fmt.Errorf("claim has %d bytes, expected %d", len(encoded), claimBytes)
	}
	parsed := claim(encoded)
	configuration, err := parameters.GetTermConfiguration(parsed.getTerm())
	if err != nil {
		return claim{}, fmt.Errorf("claim of term %s %w", parsed.getTerm(), err)
	}
	if !signature.Verify(configuration.PublisherKey, parsed.getSignedMessage(parameters.NetworkID), parsed[round.TermBytes:]) {
		return claim{}, parameters.ClassifySignatureError(parsed.getTerm().Configuration,
			fmt.Errorf("claim of term %s is not signed by the publisher key", parsed.getTerm()))
	}
	return parsed, nil
}

func (c claim) getSignedMessage(networkID round.Hash) []byte {
	return slices.Concat([]byte(claimDomain), networkID[:], c[:round.TermBytes])
}

func (c claim) getTerm() round.Term { return round.DecodeTerm(c[:round.TermBytes]) }

func (c claim) getNodeID() identity.NodeID { return identity.NodeID(c.getTerm().Publisher) }
