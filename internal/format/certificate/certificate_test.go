package certificate_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const vectorsPath = "testdata/vectors.json"

var shouldWriteVectors = flag.Bool("write-vectors", false, "replace "+vectorsPath)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// deriveKey returns the key whose seed is the SHA-256 of name.
func deriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func getNodeKey(index int) ed25519.PrivateKey { return deriveKey(fmt.Sprint("node-", index)) }

var (
	publisherKey, registryKey = deriveKey("publisher"), deriveKey("registry")
	file                      = must(network.New(sha256.Sum256([]byte("network")), identity.GetPublicKey(publisherKey), identity.GetPublicKey(registryKey), network.Settings{}))
)

// signCommittee returns a committee of nodes 0 to 5, or a list of the given seats.
func signCommittee(key ed25519.PrivateKey, seatIndexes ...int) *membership.Committee {
	var members []membership.Member
	var seats []identity.NodeID
	for index := range 6 {
		members = append(members, membership.Member{NodeID: identity.GetNodeID(getNodeKey(index))})
		if slices.Contains(seatIndexes, index) {
			seats = append(seats, members[index].NodeID)
		}
	}
	return must(membership.SignSeatedRegistry(key, file.NetworkID, 3, members, seats, nil)).GetCommittee()
}

func signRecord(index int, publisherKey ed25519.PrivateKey) *membership.Record {
	key := getNodeKey(index)
	return must(membership.NewRecord(identity.GetPublicKey(key), nil, 0, custody.NewHistory(round.ColumnCount)).Sign(file.NetworkID, key, publisherKey))
}

func newFields(committee *membership.Committee, parent round.ID, fragments ...round.Fragment) round.HeaderFields {
	return round.HeaderFields{
		NetworkID: file.NetworkID, Parent: parent, ReleasedAt: time.Unix(1_800_000_000, 0), DataBytes: 1000, IndexBytes: 90, CertifiedAncestors: 5,
		Term:      round.Term{Counter: 2, Nonce: 0x0102030405060708, Committee: committee.Hash, Publisher: round.Hash(identity.GetNodeID(getNodeKey(0)))},
		Fragments: fragments, Commitments: [][]byte{slices.Repeat([]byte{0xc0}, 48)},
	}
}

// certify returns the smallest certificate: node 0 is the publisher, and nodes 1 to 3 cover 64 columns.
func certify(committee *membership.Committee, header *round.Header) *certificate.Certificate {
	c := &certificate.Certificate{Header: header, Committee: committee}
	if !committee.IsList() {
		c.Publishers = []*membership.Record{signRecord(0, publisherKey)}
	}
	for index, columns := range []round.ColumnSet{round.DataColumns().Subtract(round.NewColumnSet(0)), round.NewColumnSet(1), round.NewColumnSet(127)} {
		c.Receipts = append(c.Receipts, certificate.SignReceipt(getNodeKey(1+index), header, columns))
	}
	return c
}

func certifyNewRound(committee *membership.Committee) *certificate.Certificate {
	fragment := round.Fragment{FirstRound: 7, FirstOffset: 10, Extent: round.Extent{Offset: 10, Length: 990}, RemainingBytes: 4}
	return certify(committee, must(newFields(committee, round.ID{Number: 6, Hash: round.Hash{6}}, fragment).Sign(publisherKey)))
}

type vectors struct {
	NetworkID    round.Hash          `json:"network_id"`
	PublisherKey string              `json:"publisher_key"`
	RegistryKey  string              `json:"registry_key"`
	Headers      []headerVector      `json:"headers"`
	Receipts     []receiptVector     `json:"receipts"`
	Certificates []certificateVector `json:"certificates"`
}

type headerVector struct {
	Encoded    string       `json:"encoded"`
	Hash       round.Hash   `json:"hash"`
	Number     round.Number `json:"number"`
	Term       round.Term   `json:"term"`
	DataBytes  int          `json:"data_bytes"`
	IndexBytes int          `json:"index_bytes"`
}

type receiptVector struct {
	Seed       string     `json:"seed"`
	HeaderHash round.Hash `json:"header_hash"`
	Columns    []int      `json:"columns"`
	Encoded    string     `json:"encoded"`
}

type certificateVector struct {
	Name string `json:"name"`
	// Error is part of the expected message, or empty for a valid certificate.
	Error   string `json:"error,omitempty"`
	Encoded string `json:"encoded"`
}

func describeHeader(h *round.Header) headerVector {
	return headerVector{hex.EncodeToString(h.Encode()), h.Hash, h.Number, h.Term, h.DataBytes, h.IndexBytes}
}

func generateCertificates() (generated []certificateVector) {
	type edited = certificate.Certificate
	replaceLast := func(c *edited, signer int, header *round.Header, column int) {
		c.Receipts[2] = certificate.SignReceipt(getNodeKey(signer), header, round.NewColumnSet(column))
	}
	list := signCommittee(registryKey, 1, 2, 3, 4, 5)
	for _, test := range []struct {
		name, expected string
		edit           func(*edited)
	}{
		{"default committee", "", func(*edited) {}},
		{"committee list", "", func(c *edited) { *c = *certifyNewRound(list) }},
		{"exactly half of the seats", "3 receipts, expected at least 4", func(c *edited) { c.Publishers = nil }},
		{"63 columns", "cover 63 columns", func(c *edited) { replaceLast(c, 3, c.Header, 1) }},
		{"repeated signer", "listed twice", func(c *edited) { replaceLast(c, 2, c.Header, 127) }},
		{"signer without a seat", "has no seat", func(c *edited) { replaceLast(c, 6, c.Header, 127) }},
		{"receipt of the publisher", "listed twice", func(c *edited) { replaceLast(c, 0, c.Header, 127) }},
		{"receipt for another header", "did not sign", func(c *edited) { replaceLast(c, 3, certifyNewRound(list).Header, 127) }},
		{"repeated publisher", "listed twice", func(c *edited) { c.Publishers = append(c.Publishers, c.Publishers[0]) }},
		{"member listed as a publisher", "not a publisher", func(c *edited) { c.Publishers[0] = signRecord(0, nil) }},
		{"record with another countersignature", "countersignature", func(c *edited) { c.Publishers[0] = signRecord(0, registryKey) }},
		{"committee that the term does not name", "but term", func(c *edited) { c.Committee, c.Publishers = list, nil }},
		{"committee signed by the publisher", "registry key", func(c *edited) { *c = *certifyNewRound(signCommittee(publisherKey)) }},
		{"header signed by another key", "not the publisher's", func(c *edited) { *c = *certify(list, must(newFields(list, round.ID{}).Sign(registryKey))) }},
	} {
		c := certifyNewRound(signCommittee(registryKey))
		test.edit(c)
		generated = append(generated, certificateVector{test.name, test.expected, hex.EncodeToString(c.Encode())})
	}
	return append(generated, certificateVector{"trailing byte", "not a whole certificate", generated[0].Encoded + "00"})
}

func generateVectors() vectors {
	header, columns := certifyNewRound(signCommittee(registryKey)).Header, round.NewColumnSet(0, 9, 64, 127)
	version1 := must(round.SignHeader(publisherKey, file.NetworkID, round.ID{}, header.ReleasedAt, header.Commitments))
	receipt := certificate.SignReceipt(getNodeKey(1), header, columns)
	return vectors{
		NetworkID: file.NetworkID, PublisherKey: hex.EncodeToString(file.PublisherKey), RegistryKey: hex.EncodeToString(file.RegistryKey),
		Headers:      []headerVector{describeHeader(version1), describeHeader(header)},
		Receipts:     []receiptVector{{hex.EncodeToString(getNodeKey(1).Seed()), header.Hash, columns.List(), hex.EncodeToString(receipt[:])}},
		Certificates: generateCertificates(),
	}
}

// TestVectors checks the stored vectors, which stand for certificates that users
// keep, and those that this version generates.
func TestVectors(t *testing.T) {
	if *shouldWriteVectors {
		require.NoError(t, os.WriteFile(vectorsPath, append(must(json.MarshalIndent(generateVectors(), "", "  ")), '\n'), 0o600))
	}
	var stored vectors
	require.NoError(t, json.Unmarshal(must(os.ReadFile(vectorsPath)), &stored))
	for _, vector := range stored.Headers {
		require.Equal(t, vector, describeHeader(must(file.VerifyHeader(must(hex.DecodeString(vector.Encoded))))))
	}
	for _, vector := range stored.Receipts {
		header := &round.Header{NetworkID: stored.NetworkID, ID: round.ID{Hash: vector.HeaderHash}}
		receipt := certificate.SignReceipt(ed25519.NewKeyFromSeed(must(hex.DecodeString(vector.Seed))), header, round.NewColumnSet(vector.Columns...))
		require.Equal(t, vector.Encoded, hex.EncodeToString(receipt[:]))
	}
	for _, vector := range slices.Concat(stored.Certificates, generateCertificates()) {
		_, err := certificate.Verify(file, must(hex.DecodeString(vector.Encoded)))
		if vector.Error == "" {
			require.NoError(t, err, vector.Name)
		} else {
			require.ErrorIs(t, err, certificate.ErrInvalid, vector.Name)
			require.ErrorContains(t, err, vector.Error, vector.Name)
		}
	}
}

func TestEveryByteOfACertificateIsChecked(t *testing.T) {
	encoded := certifyNewRound(signCommittee(registryKey)).Encode()
	for index := range encoded {
		changed := slices.Clone(encoded)
		changed[index] ^= 1
		for _, input := range [][]byte{changed, encoded[:index]} {
			_, err := certificate.Verify(file, input)
			require.ErrorIs(t, err, certificate.ErrInvalid, index)
		}
	}
}

func FuzzVerify(f *testing.F) {
	for _, vector := range generateCertificates() {
		f.Add(must(hex.DecodeString(vector.Encoded)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if verified, err := certificate.Verify(file, encoded); err == nil {
			require.Equal(t, encoded, verified.Encode())
		}
	})
}

func TestPublisherWithARevokedKeyIsNoVoter(t *testing.T) {
	committee := signCommittee(registryKey)
	rotated := must(file.SignUpdate(registryKey, network.Change{PublisherKey: identity.GetPublicKey(deriveKey("next")), HasBase: true}))
	directory := membership.NewCurrentDirectory([]*membership.Record{signRecord(5, publisherKey)}, rotated.Parameters)
	require.Empty(t, directory.ListPublishers())
	require.Len(t, committee.ListVoters(directory), 5)

	fields := newFields(committee, round.ID{Number: 6})
	fields.Term.Configuration = 1
	formed := certify(committee, must(fields.Sign(deriveKey("next"))))
	formed.Publishers = certificate.NewElectorate(committee, directory, func(identity.NodeID) bool { return false }).Publishers
	_, err := certificate.Verify(rotated, formed.Encode())
	require.NoError(t, err)
}
