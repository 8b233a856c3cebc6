package checkpoint_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint/checkpointtest"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const vectorsPath = "testdata/vectors.json"

var (
	shouldWriteVectors        = flag.Bool("write-vectors", false, "replace "+vectorsPath)
	publisherKey, registryKey = getKey(100), getKey(101)
	file                      = must(network.New(
		round.Hash{1}, identity.GetPublicKey(publisherKey), identity.GetPublicKey(registryKey), network.Settings{}))
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// getKey returns the key whose seed repeats seedByte. The voters have 1 to 4.
func getKey(seedByte byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(slices.Repeat([]byte{seedByte}, ed25519.SeedSize))
}

func signProof(checkpointKey, committeeKey ed25519.PrivateKey, voters ...byte) *checkpoint.Proof {
	var members []membership.Member
	for index := range byte(4) {
		members = append(members, membership.Member{NodeID: identity.GetNodeID(getKey(1 + index))})
	}
	var keys []ed25519.PrivateKey
	for _, voter := range voters {
		keys = append(keys, getKey(voter))
	}
	committee := must(membership.SignRegistry(committeeKey, file.NetworkID, 1, members)).GetCommittee()
	contents := countRounds(1, 2, 5, 6)
	contents.Term = round.Term{Counter: 2, Nonce: round.NewSealingNonce(3), Committee: committee.Hash}
	signed := contents.Sign(checkpointKey, file.NetworkID)
	return checkpointtest.SignProof(file.NetworkID, signed, certificate.Electorate{Committee: committee}, keys...)
}

type vectors struct {
	NetworkID     round.Hash     `json:"network_id"`
	PublisherKey  round.Hash     `json:"publisher_key"`
	RegistryKey   round.Hash     `json:"registry_key"`
	CountedRounds []round.Number `json:"counted_rounds"`
	Proofs        []proofVector  `json:"proofs"`
}

type proofVector struct {
	Name string `json:"name"`
	// Error is part of the expected message, or empty for a valid proof.
	Error   string `json:"error,omitempty"`
	Encoded string `json:"encoded"`
}

func generateVectors() vectors {
	generated := vectors{
		NetworkID: file.NetworkID, PublisherKey: round.Hash(file.PublisherKey), RegistryKey: round.Hash(file.RegistryKey),
		CountedRounds: []round.Number{1, 2, 5, 6},
	}
	addProof := func(name, expected string, proof *checkpoint.Proof) {
		generated.Proofs = append(generated.Proofs, proofVector{name, expected, hex.EncodeToString(proof.Encode())})
	}
	addProof("quorum", "", signProof(publisherKey, registryKey, 1, 2, 3))
	addProof("exactly half of the voters", "2 votes, expected at least 3", signProof(publisherKey, registryKey, 1, 2))
	addProof("repeated voter", "listed twice", signProof(publisherKey, registryKey, 1, 2, 1))
	addProof("voter without a seat", "has no seat", signProof(publisherKey, registryKey, 1, 2, 5))
	addProof("checkpoint signed by another key", "not the publisher's", signProof(registryKey, registryKey, 1, 2, 3))
	addProof("committee signed by the publisher", "registry key", signProof(publisherKey, publisherKey, 1, 2, 3))
	mixed := signProof(publisherKey, registryKey, 1, 2)
	mixed.Votes = append(mixed.Votes, checkpoint.SignVote(getKey(3), file.NetworkID, round.Hash{1}))
	addProof("vote for another checkpoint", "did not sign", mixed)
	return generated
}

func TestVectors(t *testing.T) {
	if *shouldWriteVectors {
		encoded := must(json.MarshalIndent(generateVectors(), "", "  "))
		require.NoError(t, os.WriteFile(vectorsPath, append(encoded, '\n'), 0o600))
	}
	var stored vectors
	require.NoError(t, json.Unmarshal(must(os.ReadFile(vectorsPath)), &stored))
	require.Equal(t, stored, generateVectors())
	checkVectors(t, stored)
}

func TestVectorsOfFormat1(t *testing.T) {
	var stored vectors
	require.NoError(t, json.Unmarshal(must(os.ReadFile("testdata/vectors-format-1.json")), &stored))
	checkVectors(t, stored)
}

func checkVectors(t *testing.T, stored vectors) {
	t.Helper()
	require.NotEmpty(t, stored.Proofs)
	for _, vector := range stored.Proofs {
		proof, err := checkpoint.VerifyProof(file, must(hex.DecodeString(vector.Encoded)))
		if vector.Error != "" {
			require.ErrorIs(t, err, checkpoint.ErrInvalid, vector.Name)
			require.ErrorContains(t, err, vector.Error, vector.Name)
			continue
		}
		require.NoError(t, err, vector.Name)
		for number := range round.Number(8) {
			require.Equal(t, slices.Contains(stored.CountedRounds, number), proof.Checkpoint.CountsRound(number), number)
		}
	}
}

func TestEveryByteOfAProofIsChecked(t *testing.T) {
	encoded := signProof(publisherKey, registryKey, 1, 2, 3).Encode()
	for index := range encoded {
		_, err := checkpoint.VerifyProof(file, encoded[:index])
		require.ErrorIs(t, err, checkpoint.ErrInvalid, index)
		encoded[index] ^= 1
		_, err = checkpoint.VerifyProof(file, encoded)
		require.ErrorIs(t, err, checkpoint.ErrInvalid, index)
		encoded[index] ^= 1
	}
}

func TestBaseReplacesTheProofsOfEarlierConfigurations(t *testing.T) {
	proof := signProof(publisherKey, registryKey, 1, 2, 3)
	resized := must(file.SignUpdate(registryKey, network.Change{MaxRows: 16}))
	require.Nil(t, checkpoint.GetBase(resized))
	must(checkpoint.VerifyProof(resized, proof.Encode()))

	header := must(round.HeaderFields{NetworkID: file.NetworkID, Parent: getID(6)}.Sign(publisherKey))
	rotated := must(resized.SignUpdate(registryKey, network.Change{
		PublisherKey: identity.GetPublicKey(getKey(102)), HasBase: true, BaseHeader: header.Encode(),
		BaseCheckpoint: proof.Checkpoint.Truncate(getID(4)).EncodeContents(),
	}))
	_, err := checkpoint.VerifyProof(rotated, proof.Encode())
	require.ErrorIs(t, err, checkpoint.ErrReplaced)
	require.Equal(t, getID(2), checkpoint.GetBase(rotated).Round)
	require.True(t, checkpoint.GetBase(rotated).IsNewerThan(proof.Checkpoint))
}

func FuzzVerifyProof(f *testing.F) {
	for _, vector := range generateVectors().Proofs {
		f.Add(must(hex.DecodeString(vector.Encoded)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if proof, err := checkpoint.VerifyProof(file, encoded); err == nil {
			require.Equal(t, encoded, proof.Encode())
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(countRounds(2, 5, 6).Sign(publisherKey, file.NetworkID).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := checkpoint.Decode(encoded); err == nil {
			body := decoded.EncodeContents()
			require.Equal(t, decoded.Contents, must(checkpoint.Decode(append(body, make([]byte, ed25519.SignatureSize)...))).Contents)
			if encoded[0] == body[0] {
				require.Equal(t, encoded[:len(encoded)-ed25519.SignatureSize], body)
			}
			require.True(t, decoded.Extends(file.Parameters, decoded.Contents))
		}
	})
}

func TestPublisherThatOmitsItsRecordCannotVote(t *testing.T) {
	valid := signProof(publisherKey, registryKey, 1, 2, 3)
	contents := valid.Checkpoint.Contents
	contents.Term.Publisher = round.Hash(identity.GetNodeID(getKey(3)))
	signed := contents.Sign(publisherKey, file.NetworkID)
	proof := checkpointtest.SignProof(file.NetworkID, signed, valid.Electorate, getKey(1), getKey(2), getKey(3))
	_, err := checkpoint.VerifyProof(file, proof.Encode())
	require.ErrorContains(t, err, "the term's publisher")
}
