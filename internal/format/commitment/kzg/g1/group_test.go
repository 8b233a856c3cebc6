package g1

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/g1/g1test"
)

func multiplyGenerator(factor int) Point {
	return *new(Point).ScalarMultiplicationBase(new(fr.Element).SetInt64(int64(factor)).BigInt(new(big.Int)))
}

// The pairs include doublings, opposite points and the point at infinity, and exceed one batch.
func TestAddPointsIsComplete(t *testing.T) {
	var points, left, right, expected []Point
	for _, torsion := range append(g1test.ListTorsionPoints(), infinity) {
		for factor := range 3 {
			point := new(Point).Add(&torsion, new(multiplyGenerator(factor)))
			points = append(points, *point, *new(Point).Neg(point))
		}
	}
	for _, a := range points {
		for _, b := range points {
			left, right, expected = append(left, a), append(right, b), append(expected, *new(Point).Add(&a, &b))
		}
	}
	require.Greater(t, len(expected), batchBlockCount*laneCount)
	runBackends(t, func(t *testing.T) {
		sums := slices.Clone(left)
		AddPoints(sums, right)
		require.Equal(t, expected, sums)
	})
}

// With window 4, Horner's rule adds 16G to 16G or to -16G, in the last position or before it.
func TestSumTermsHandlesExceptionalAdditions(t *testing.T) {
	runBackends(t, func(t *testing.T) {
		var lists [][]Term
		var expected []Point
		for _, factor := range []int{16, -16, 5} {
			tables := NewTables([]Point{multiplyGenerator(1), multiplyGenerator(factor)}, 4)
			for _, scalars := range [][2]uint64{{16, 1}, {256 + 3, 16}} {
				lists = append(lists, NewTerms(tables, fr.Vector{fr.NewElement(scalars[0]), fr.NewElement(scalars[1])}))
				expected = append(expected, multiplyGenerator(int(scalars[0])+factor*int(scalars[1])))
			}
		}
		require.Equal(t, expected, SumTerms(lists...))
	})
}

func TestSumTermsAgreesWithGnark(t *testing.T) {
	one := fr.One()
	edges := []fr.Element{{}, one, *new(fr.Element).Neg(&one), *seedSquared, *new(fr.Element).Sub(seedSquared, &one), JoinHalves(1<<63-1, 1<<63-1), JoinHalves(-1<<63, -1<<63)}
	signBit := new(fr.Element).SetBigInt(new(big.Int).Lsh(big.NewInt(1), halfBits))
	for _, half := range []*fr.Element{signBit, new(fr.Element).Sub(signBit, &one)} {
		high := new(fr.Element).Mul(half, seedSquared)
		edges = append(edges, *half, *high, *new(fr.Element).Add(high, signBit))
	}
	var points []Point // points[i] is i-2 times the generator, so that partial sums collide.
	for index := range 5 {
		points = append(points, multiplyGenerator(index-2))
	}
	runBackends(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(3, 4))
		for iteration := range 120 {
			tables := NewTables(points, minWindow+iteration%8)
			lists, expected := make([][]Term, random.IntN(19)), []Point{}
			for list := range lists {
				var total fr.Element
				for range random.IntN([]int{2, 9, 150}[iteration%3]) {
					index, scalar := random.IntN(len(points)), edges[random.IntN(len(edges))]
					if random.IntN(2) == 0 {
						scalar.SetBytes(drawBytes(random, 1+random.IntN(2*fr.Bytes)))
					}
					lists[list] = append(lists[list], Term{tables[index], NewScalar(&scalar)})
					total.Add(&total, scalar.Mul(&scalar, new(fr.Element).SetInt64(int64(index-2))))
				}
				expected = append(expected, *new(Point).ScalarMultiplicationBase(total.BigInt(new(big.Int))))
			}
			require.Equal(t, expected, SumTerms(lists...), "iteration %d", iteration)
		}
	})
}

func FuzzDecodePoints(f *testing.F) {
	var valid [][]byte
	for factor := range laneCount + 3 {
		valid = append(valid, g1test.EncodePoint(multiplyGenerator(factor-2)))
	}
	for _, encoded := range slices.Concat(valid, g1test.ListInvalidEncodings(multiplyGenerator(2))) {
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var expected bls12381.G1Affine
		_, expectedErr := expected.SetBytes(encoded)
		runBackends(t, func(t *testing.T) {
			for index := range valid {
				points, err := DecodePoints(slices.Replace(slices.Clone(valid), index, index+1, encoded))
				require.Equal(t, expectedErr == nil && len(encoded) == PointBytes, err == nil, "index %d: %v", index, err)
				if err == nil {
					require.Equal(t, expected, points[index])
				}
			}
		})
	})
}

func TestTrustedDecodingRejectsPointOffTheCurve(t *testing.T) {
	runBackends(t, func(t *testing.T) {
		_, err := DecodeTrustedPoints([][]byte{{0: flagCompressed, PointBytes - 1: 1}})
		require.ErrorIs(t, err, errNotOnCurve)
	})
}

func TestSumListsAgreesWithGnark(t *testing.T) {
	points := []Point{multiplyGenerator(-1), infinity, multiplyGenerator(1), multiplyGenerator(2)}
	runBackends(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(5, 6))
		for iteration := range 100 {
			var total fr.Element
			lists := make([][]Term, random.IntN(laneCount))
			for list := range lists {
				tables := NewTables(points, minWindow+random.IntN(6))
				for range random.IntN([]int{2, 70}[iteration%2]) {
					index, scalar := random.IntN(len(points)), new(fr.Element).SetBytes(drawBytes(random, random.IntN(2*fr.Bytes)))
					lists[list] = append(lists[list], Term{tables[index], NewScalar(scalar)})
					total.Add(&total, scalar.Mul(scalar, new(fr.Element).SetInt64(int64(index-1))))
				}
			}
			expected := new(Point).ScalarMultiplicationBase(total.BigInt(new(big.Int)))
			require.Equal(t, *expected, SumLists(lists...), "iteration %d", iteration)
		}
	})
}
