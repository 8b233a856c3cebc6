package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Errors about certificates wrap these values.
var (
	// ErrNotCertified reports a round that no checkpoint counts, and whose certificate every possible holder
	// denies having. If any of them is silent or still backfills, the error wraps ErrUnavailable instead.
	ErrNotCertified = certificate.ErrNotCertified
	// ErrInvalidCertificate reports a document that VerifyCertificates rejects.
	ErrInvalidCertificate = certificate.ErrInvalid
	// ErrReferenceUnproven accompanies ErrInvalidCertificate for a document of version 1
	// with a reference. It has no index, so it would also be valid for any other digest.
	ErrReferenceUnproven = certificate.ErrReferenceUnproven
)

// Certification is what a certificate document proves.
type Certification struct {
	// Reference, with its digest, is in its last round's index under Namespace. Both are
	// zero if the document is that of one round, as a node's HTTP API returns it.
	Reference Reference        `json:"reference,omitzero"`
	Namespace string           `json:"namespace,omitempty"`
	Rounds    []CertifiedRound `json:"rounds"`
	// Configuration is never confirmed by the function VerifyCertificates, which asks no node.
	Configuration ConfigurationCheck `json:"configuration"`
}

// CertifiedRound says that ReceiptCount of the committee's VoterCount members
// stored ColumnCount distinct columns of a round.
type CertifiedRound struct {
	Round        uint64 `json:"round"`
	HeaderHash   string `json:"header_hash"`
	ReceiptCount int    `json:"receipt_count"`
	VoterCount   int    `json:"voter_count"`
	ColumnCount  int    `json:"column_count"`
	// ToleratedFalseReceiptCount of those members may have lied, whichever they are, and the round was still
	// stored recoverably. It is a lower bound. If it is 0, one member's word may decide, so also sample the round.
	ToleratedFalseReceiptCount int `json:"tolerated_false_receipt_count"`
}

// GetCertificates returns a JSON document with the verified certificates of all
// rounds of reference, and the index that lists it. It does not need the publisher.
// The error wraps ErrUnknown if the index does not list reference. The call also reads
// the data, because the digest in the index is only the publisher's claim.
func (c *Client) GetCertificates(ctx context.Context, reference Reference) ([]byte, error) {
	var bundle *certificate.Bundle
	failure := c.confirmResult(ctx, func() (err error) {
		bundle, err = c.source.ReadCheckedBundle(ctx, reference.value)
		return err
	})
	if isFailure(failure) {
		return nil, failure
	}
	document, err := json.MarshalIndent(bundle, "", "  ")
	return document, cmp.Or(err, failure)
}

// VerifyCertificates checks a document against the network file at networkPath,
// and contacts no node. The caller should compare the result's Reference with the
// one that it expects. Only the data can show that the rounds hold bytes with that digest.
// With ErrReferenceUnproven, the result still has the certified Rounds.
func VerifyCertificates(networkPath string, document []byte) (Certification, error) {
	file, err := network.Load(networkPath)
	if err != nil {
		return Certification{}, err
	}
	return verifyDocument(file, document)
}

// VerifyCertificates is the function of that name, but first asks members for configuration updates,
// so that it trusts no key that they know to be revoked. The error wraps ErrUnavailable if none answers,
// and is ErrUnconfirmed, with the result, if too few do.
func (c *Client) VerifyCertificates(ctx context.Context, document []byte) (Certification, error) {
	failure := c.reader.RequireConfiguration(ctx)
	if failure == nil {
		failure = c.reader.ConfirmWithVoters(ctx)
	}
	result, err := verifyDocument(c.reader.GetNetwork(), document)
	// A node may have supplied a revocation or another update before the failure.
	if isFailure(failure) && !errors.Is(err, round.ErrRevokedKey) && !errors.Is(err, network.ErrConflictingUpdate) {
		return Certification{}, failure
	}
	if version := result.Configuration.Version; len(result.Rounds) > 0 {
		result.Configuration = c.GetConfigurationCheck()
		result.Configuration.Version = version // The document may have later updates than the members.
	}
	return result, cmp.Or(err, failure)
}

func verifyDocument(file *network.File, document []byte) (Certification, error) {
	bundle, err := certificate.VerifyBundle(file, document)
	if bundle == nil {
		return Certification{}, err
	}
	result := Certification{Reference: Reference{bundle.Reference}, Namespace: bundle.Namespace}
	result.Configuration.Version = bundle.ConfigurationVersion
	for _, bundled := range bundle.Rounds {
		if len(bundled.Certificate) > 0 {
			result.Rounds = append(result.Rounds, CertifiedRound{
				bundled.Round, bundled.HeaderHash.String(), bundled.ReceiptCount, bundled.VoterCount, bundled.ColumnCount, bundled.ToleratedFalseReceiptCount,
			})
		}
	}
	return result, err
}
