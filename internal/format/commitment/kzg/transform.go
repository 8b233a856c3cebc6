package kzg

import (
	"math/bits"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/g1"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// getExponent returns e such that z_column = z^e, for the generator z of the
// 128th roots of unity. It is its own inverse.
func getExponent(column int) int { return int(bits.Reverse8(uint8(column)) >> 1) }

func negateExponent(exponent int) int { return (round.ColumnCount - exponent) % round.ColumnCount }

// transformPoints returns the FFT of round.ColumnCount points: entry e is the
// sum of z^(e*i)*values[i]. It is Stockham's radix-2 algorithm, in which each
// stage is one batch of multiplications and one batch of additions.
func (c *cosets) transformPoints(values []g1.Point) []g1.Point {
	const half = round.ColumnCount / 2
	odd, twiddles := make([]g1.Point, 2*half), make(fr.Vector, half)
	for stride := half; stride > 0; stride /= 2 {
		even := make([]g1.Point, 2*half)
		for index := range half {
			exponent := index - index%stride
			even[index], odd[index] = values[exponent+index], values[exponent+index+stride]
			twiddles[index] = c.roots[getExponent(exponent)]
		}
		// The first stride twiddle factors are 1.
		terms := g1.NewTerms(g1.NewTables(odd[stride:half], g1.ChooseWindow(1)), twiddles[stride:])
		copy(odd[stride:], g1.SumTerms(slices.Collect(slices.Chunk(terms, 1))...))
		for index := range half {
			even[half+index] = even[index]
			odd[half+index].Neg(&odd[index])
		}
		g1.AddPoints(even, odd)
		values = even
	}
	return values
}
