package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

func signStatements(count int) (statements []Statement, signatures [][ed25519.SignatureSize]byte) {
	for index := range count {
		key, message := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(index)}, ed25519.SeedSize)), bytes.Repeat([]byte{byte(index)}, 100)
		statements = append(statements, Statement{PublicKey: ed25519.PublicKey(key[ed25519.SeedSize:]), Message: message})
		signatures = append(signatures, [ed25519.SignatureSize]byte(ed25519.Sign(key, message)))
	}
	return statements, signatures
}

func TestAggregateProvesExactlyItsStatements(t *testing.T) {
	EnableCache()
	statements, signatures := signStatements(3)
	aggregate := Aggregate(statements, signatures)
	require.True(t, VerifyAggregate(statements, aggregate))
	for _, input := range [][]byte{aggregate, statements[0].Message, statements[2].PublicKey} {
		for index := range input {
			input[index] ^= 1
			require.False(t, VerifyAggregate(statements, aggregate), "byte %d", index)
			input[index] ^= 1
		}
	}
	require.False(t, VerifyAggregate(statements[:2], aggregate))
	require.False(t, VerifyAggregate(statements[1:], aggregate[elementBytes:]))
}

func TestErrorsOfTwoSignaturesDoNotCancel(t *testing.T) {
	statements, signatures := signStatements(2)
	offset := reduceScalar([]byte{1})
	for index := range signatures {
		response := reduceScalar(signatures[index][elementBytes:])
		copy(signatures[index][elementBytes:], response.Add(response, offset).Bytes())
		offset.Negate(offset)
	}
	require.False(t, VerifyAggregate(statements, Aggregate(statements, signatures)))
}

func TestValidSignatureOfAKeyWithASmallOrderComponentKeepsTheAggregateValid(t *testing.T) {
	secret := reduceScalar([]byte{7})
	orderFour, err := new(edwards25519.Point).SetBytes(make([]byte, elementBytes))
	require.NoError(t, err)
	point := new(edwards25519.Point).ScalarBaseMult(secret)
	statement, validCount := Statement{PublicKey: point.Add(point, orderFour).Bytes()}, 0
	for value := range byte(64) {
		nonce := reduceScalar([]byte{value})
		commitment := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
		challenge := sha512.Sum512(slices.Concat(commitment, statement.PublicKey))
		signed := slices.Concat(commitment, nonce.MultiplyAdd(reduceScalar(challenge[:]), secret, nonce).Bytes())
		if ed25519.Verify(statement.PublicKey, nil, signed) {
			validCount++
			statements := []Statement{statement}
			require.True(t, VerifyAggregate(statements, Aggregate(statements, [][ed25519.SignatureSize]byte{[ed25519.SignatureSize]byte(signed)})))
		}
	}
	require.Greater(t, validCount, 4)
}

func BenchmarkVerify32(b *testing.B) {
	statements, signatures := signStatements(32)
	aggregate := Aggregate(statements, signatures)
	b.Run("singly", func(b *testing.B) {
		for b.Loop() {
			for index, statement := range statements {
				require.True(b, ed25519.Verify(statement.PublicKey, statement.Message, signatures[index][:]))
			}
		}
	})
	b.Run("aggregate", func(b *testing.B) {
		for b.Loop() {
			require.True(b, checkAggregate(statements, hashChallenges(statements, aggregate), aggregate))
		}
	})
}
