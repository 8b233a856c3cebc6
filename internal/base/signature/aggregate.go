package signature

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519"
)

const (
	// elementBytes is the size of an encoded point or scalar.
	elementBytes    = 32
	weightBytes     = 16
	aggregateDomain = "colonnade/half-aggregate/v1"
)

// Statement is a message with the key of its signer.
type Statement struct {
	PublicKey ed25519.PublicKey
	Message   []byte
}

// GetAggregateBytes returns the size of an aggregate of count signatures.
func GetAggregateBytes(count int) int { return (count + 1) * elementBytes }

// Aggregate returns the half-aggregate (Chalkias, Garillot, Kondi and Nikolaenko, 2021) of the Ed25519 signatures
// of statements: each signature's R, and a weighted sum of their S. It has half their size, takes half the time to
// verify, and needs no further key. It is valid if all signatures are.
func Aggregate(statements []Statement, signatures [][ed25519.SignatureSize]byte) []byte {
	aggregate := make([]byte, 0, GetAggregateBytes(len(signatures)))
	for index := range signatures {
		aggregate = append(aggregate, signatures[index][:elementBytes]...)
	}
	sum := edwards25519.NewScalar()
	for index, weight := range deriveWeights(hashChallenges(statements, aggregate)) {
		sum.MultiplyAdd(weight, reduceScalar(signatures[index][elementBytes:]), sum)
	}
	return append(aggregate, sum.Bytes()...)
}

// VerifyAggregate reports whether aggregate proves that all statements were signed. The result is
// deterministic. It may be called concurrently.
func VerifyAggregate(statements []Statement, aggregate []byte) bool {
	hasInvalidKey := slices.ContainsFunc(statements, func(s Statement) bool { return len(s.PublicKey) != ed25519.PublicKeySize })
	if hasInvalidKey || len(aggregate) != GetAggregateBytes(len(statements)) {
		return false
	}
	challenges := hashChallenges(statements, aggregate)
	slots := processCache.Load()
	if slots == nil {
		return checkAggregate(statements, challenges, aggregate)
	}
	digest := sha256.Sum256(slices.Concat([]byte(aggregateDomain), challenges, aggregate))
	return slots.check(digest, func() bool { return checkAggregate(statements, challenges, aggregate) })
}

// checkAggregate tests that 8·(Σ z·R + Σ z·k·A − S·B) is the identity, with weights z and challenges k. Without
// the factor, one signer's key with a component of small order could make the aggregate of valid signatures invalid.
func checkAggregate(statements []Statement, challenges, aggregate []byte) bool {
	sum, err := edwards25519.NewScalar().SetCanonicalBytes(aggregate[len(aggregate)-elementBytes:])
	if err != nil {
		return false
	}
	scalars, points := []*edwards25519.Scalar{sum.Negate(sum)}, []*edwards25519.Point{edwards25519.NewGeneratorPoint()}
	for index, weight := range deriveWeights(challenges) {
		commitment, commitmentError := new(edwards25519.Point).SetBytes(aggregate[index*elementBytes:][:elementBytes])
		key, keyError := new(edwards25519.Point).SetBytes(statements[index].PublicKey)
		if commitmentError != nil || keyError != nil {
			return false
		}
		challenge := reduceScalar(challenges[index*sha512.Size:][:sha512.Size])
		scalars, points = append(scalars, weight, challenge.Multiply(challenge, weight)), append(points, commitment, key)
	}
	result := edwards25519.NewIdentityPoint().VarTimeMultiScalarMult(scalars, points)
	return result.MultByCofactor(result).Equal(edwards25519.NewIdentityPoint()) == 1
}

// hashChallenges concatenates the SHA-512 of R, key and message of each statement. aggregate starts with the R.
func hashChallenges(statements []Statement, aggregate []byte) []byte {
	challenges, hasher := make([]byte, 0, len(statements)*sha512.Size), sha512.New()
	for index, statement := range statements {
		hasher.Reset()
		hasher.Write(aggregate[index*elementBytes:][:elementBytes])
		hasher.Write(statement.PublicKey)
		hasher.Write(statement.Message)
		challenges = hasher.Sum(challenges)
	}
	return challenges
}

// deriveWeights returns a 128-bit weight for each challenge. Each depends on all, so no signer can cancel another's term.
func deriveWeights(challenges []byte) []*edwards25519.Scalar {
	seed := sha256.Sum256(append([]byte(aggregateDomain), challenges...))
	weights := make([]*edwards25519.Scalar, len(challenges)/sha512.Size)
	for index := range weights {
		digest := sha256.Sum256(binary.BigEndian.AppendUint32(seed[:], uint32(index)))
		weights[index] = reduceScalar(digest[:weightBytes])
	}
	return weights
}

// reduceScalar reduces a little-endian integer of up to 64 bytes.
func reduceScalar(encoded []byte) *edwards25519.Scalar {
	var wide [sha512.Size]byte
	copy(wide[:], encoded)
	scalar, _ := edwards25519.NewScalar().SetUniformBytes(wide[:]) // It fails only for another length.
	return scalar
}
