//go:build !purego

package g1

import (
	"math"
	"math/big"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	floatLimbBits  = 48
	floatLimbCount = 8
)

// floatRegister holds one value in each lane of an AVX2 register.
type floatRegister [4]float64

// floatConstants is the table of avx2_amd64.s, which explains the terms.
type floatConstants struct {
	modulus [floatLimbCount]floatRegister
	// biases[k] is 1.5 * 2^52 times the unit of column k.
	biases [2*floatLimbCount + 1]floatRegister
	// quotientFactor is -1/p mod 2^48, times 2^384.
	quotientFactor floatRegister
	// reciprocal is 2^384/p, and integerBias is 1.5 * 2^52.
	reciprocal, integerBias floatRegister
}

var floatTable = newFloatConstants()

var _ = &floatTable // Only the assembly reads it, which the linter does not see.

func newFloatConstants() (table floatConstants) {
	repeat := func(value float64, exponent int) floatRegister {
		value = math.Ldexp(value, exponent)
		return floatRegister{value, value, value, value}
	}
	getSignedLimb := func(value *big.Int) int64 {
		const shift = 64 - floatLimbBits
		return int64(new(big.Int).And(value, new(big.Int).SetUint64(math.MaxUint64)).Uint64()) << shift >> shift
	}
	const factorBits = floatLimbBits * floatLimbCount
	rest := fp.Modulus()
	for index := range table.modulus {
		limb := getSignedLimb(rest)
		table.modulus[index] = repeat(float64(limb), index*floatLimbBits-factorBits)
		rest.Rsh(rest.Sub(rest, big.NewInt(limb)), floatLimbBits)
	}
	for column := range table.biases {
		table.biases[column] = repeat(1.5, 52+column*floatLimbBits-2*factorBits)
	}
	inverse := new(big.Int).ModInverse(fp.Modulus(), big.NewInt(1<<floatLimbBits))
	table.quotientFactor = repeat(-float64(getSignedLimb(inverse)), factorBits)
	table.reciprocal, table.integerBias = repeat(1/table.modulus[floatLimbCount-1][0], 0), repeat(1.5, 52)
	return table
}
