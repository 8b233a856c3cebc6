//go:build !amd64 || purego

package g1

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

func detectBackend() backend { return backendPortable }

func newVectorPairing(*[2]millerLines) func([2]Point) bls12381.GT { return nil }

func (l lanes) mul(z, x, y *vector)                     { mulPortable(z, x, y, l) }
func (l lanes) square(z *vector, count int)             { l.squareGeneric(z, count) }
func (l lanes) add(z, x, y *vector)                     { addPortable(z, x, y, l) }
func (l lanes) sub(z, x, y *vector)                     { subPortable(z, x, y, l) }
func (l lanes) selectEqual(x, y *vector) lanes          { return l & comparePortable(x, y) }
func (v *vector) load(sources *elementPointers)         { loadPortable(v, sources) }
func (v *vector) store(elements *[laneCount]fp.Element) { storePortable(elements, v) }
