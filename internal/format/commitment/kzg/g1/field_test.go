package g1

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"
)

// runBackends runs test with each backend that the CPU supports.
func runBackends[T interface{ Run(string, func(T)) bool }](t T, test func(T)) {
	for supported := range detectBackend() + 1 {
		activeBackend = supported
		t.Run([]string{"portable", "avx2", "ifma"}[supported], test)
	}
}

func drawBytes(random *rand.Rand, count int) []byte {
	drawn := make([]byte, count)
	for index := range drawn {
		drawn[index] = byte(random.Uint32())
	}
	return drawn
}

// listEdgeElements returns the elements whose words are 2^k - 1, 2^k and their
// negations, for every k.
func listEdgeElements() (elements []fp.Element) {
	inverseFactor := fp.Element{1} // A product with it has the other factor's value as its words.
	for bit := range uint(fp.Bits) {
		power := new(big.Int).Lsh(big.NewInt(1), bit)
		for _, value := range []*big.Int{power, new(big.Int).Sub(power, big.NewInt(1))} {
			element := new(fp.Element).SetBigInt(value)
			element.Mul(element, &inverseFactor)
			elements = append(elements, *element, *new(fp.Element).Neg(element))
		}
	}
	return elements
}

// drawSignedExtreme returns an element whose signed limbs of 48 bits all have one sign and nearly the largest magnitude.
func drawSignedExtreme(random *rand.Rand) (element fp.Element) {
	words, sign := new(big.Int).Rsh(fp.Modulus(), 7*48+1), 1-2*random.Int64N(2)
	words.Lsh(words, 1)
	for range 7 {
		words.Lsh(words, 48).Add(words, big.NewInt(sign*(1<<47-1-random.Int64N(1<<30))))
	}
	return *element.Mul(element.SetBigInt(words), &fp.Element{1})
}

func TestFieldAgreesWithGnark(t *testing.T) {
	operations := []struct {
		actual   func(l lanes, z, x, y *vector)
		expected func(z, x, y *fp.Element) *fp.Element
	}{
		{lanes.mul, (*fp.Element).Mul}, {lanes.add, (*fp.Element).Add}, {lanes.sub, (*fp.Element).Sub},
		{func(l lanes, z, _, y *vector) { l.mul(z, y, y) }, func(z, _, y *fp.Element) *fp.Element { return z.Square(y) }},
	}
	runBackends(t, func(t *testing.T) {
		random, edges := rand.New(rand.NewPCG(1, 2)), listEdgeElements()
		draw := func() (elements [laneCount]fp.Element, v vector) {
			for lane := range elements {
				elements[lane] = edges[random.IntN(len(edges))]
				switch random.IntN(4) {
				case 0:
					elements[lane].SetBytes(drawBytes(random, fp.Bytes))
				case 1: // Nearly all limbs are at their maximum.
					elements[lane] = fp.Element{1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<60 - 1}
					elements[lane][random.IntN(fp.Limbs)] -= random.Uint64N(1 << 16)
				case 2:
					elements[lane] = drawSignedExtreme(random)
				}
			}
			v.setElements(&elements)
			return elements, v
		}
		for iteration := range 30_000 {
			operation, selected := operations[iteration%len(operations)], lanes(random.Uint32())
			expected, x := draw()
			operands, y := draw()
			if iteration%5 == 0 { // A result can represent an element differently from a load.
				allLanes.negate(&x)
				allLanes.negate(&x)
			}
			equal := selected.selectEqual(&x, &y)
			operation.actual(selected, &x, &x, &y)
			for lane := range expected {
				require.True(t, equal.has(lane) == (selected.has(lane) && expected[lane] == operands[lane]))
				if selected.has(lane) {
					operation.expected(&expected[lane], &expected[lane], &operands[lane])
				}
			}
			y.setElements(&expected)
			require.True(t, expected == x.getElements() && allLanes.selectEqual(&x, &y) == allLanes, "iteration %d", iteration)
		}
	})
}

// BenchmarkField measures one operation on all lanes that depends on the previous one.
func BenchmarkField(b *testing.B) {
	runBackends(b, func(b *testing.B) {
		var x, z vector
		x.broadcast(*cubeRoot)
		b.Run("square", func(b *testing.B) {
			for b.Loop() {
				allLanes.mul(&x, &x, &x)
			}
		})
		b.Run("mul", func(b *testing.B) {
			for b.Loop() {
				allLanes.mul(&z, &z, &x)
			}
		})
		b.Run("add", func(b *testing.B) {
			for b.Loop() {
				allLanes.add(&z, &z, &x)
			}
		})
	})
}
