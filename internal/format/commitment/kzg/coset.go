package kzg

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/fft"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const cellElementCount = round.CellBytes / round.FieldElementBytes

// cosets converts between a cell and the coefficients of its remainder I_k. A
// cell lists its values in bit-reversed order. It is immutable.
type cosets struct {
	domain *fft.Domain
	// shifts[k] is h_k, and roots[k] is z_k.
	shifts, inverseShifts, roots [round.ColumnCount]fr.Element
}

func newCosets() (*cosets, error) {
	generator, err := fr.Generator(round.ColumnCount * cellElementCount)
	if err != nil {
		return nil, fmt.Errorf("compute root of unity: %w", err)
	}
	c := &cosets{domain: fft.NewDomain(cellElementCount)}
	shift := fr.One()
	for exponent := range round.ColumnCount {
		column := getExponent(exponent)
		c.shifts[column], c.roots[column] = shift, shift
		for range bits.TrailingZeros(cellElementCount) {
			c.roots[column].Square(&c.roots[column])
		}
		shift.Mul(&shift, &generator)
	}
	copy(c.inverseShifts[:], fr.BatchInvert(c.shifts[:]))
	return c, nil
}

// interpolate replaces the values of a cell of column by the coefficients of I_k.
func (c *cosets) interpolate(values fr.Vector, column int) {
	c.domain.FFTInverse(values, fft.DIT, fft.WithNbTasks(1))
	scaleByPowers(values, &c.inverseShifts[column])
}

// evaluate is the inverse of interpolate.
func (c *cosets) evaluate(coefficients fr.Vector, column int) {
	scaleByPowers(coefficients, &c.shifts[column])
	c.domain.FFT(coefficients, fft.DIF, fft.WithNbTasks(1))
}

// scaleByPowers multiplies values[i] by base^i.
func scaleByPowers(values fr.Vector, base *fr.Element) {
	power := *base
	for index := 1; index < len(values); index++ {
		values[index].Mul(&values[index], &power)
		power.Mul(&power, base)
	}
}

var (
	encodedOrder     = fr.Modulus().FillBytes(make([]byte, fr.Bytes))
	highestOrderWord = binary.BigEndian.Uint64(encodedOrder)
	// cellScale is 2^256, the Montgomery factor of fr.Element.
	cellScale = new(fr.Element).Inverse(&fr.Element{1})
)

// decodeCell sets values to the elements of cell divided by cellScale, which
// saves their conversion to Montgomery form. Every operation on cells is linear,
// so only the final scalars need the factor. It rejects an element that is not reduced.
func decodeCell(values fr.Vector, cell []byte) error {
	for index := range values {
		encoded := (*[fr.Bytes]byte)(cell[index*fr.Bytes:])
		values[index] = fr.Element{
			binary.BigEndian.Uint64(encoded[24:]), binary.BigEndian.Uint64(encoded[16:]),
			binary.BigEndian.Uint64(encoded[8:]), binary.BigEndian.Uint64(encoded[:]),
		}
		if values[index][fr.Limbs-1] >= highestOrderWord && bytes.Compare(encoded[:], encodedOrder) >= 0 {
			return fmt.Errorf("field element %d is not below the modulus", index)
		}
	}
	return nil
}

// encodeCell is the inverse of decodeCell.
func encodeCell(values fr.Vector) []byte {
	cell := make([]byte, 0, round.CellBytes)
	for index := range values {
		for _, word := range slices.Backward(values[index][:]) {
			cell = binary.BigEndian.AppendUint64(cell, word)
		}
	}
	return cell
}
