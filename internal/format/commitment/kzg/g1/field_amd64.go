//go:build !purego

package g1

import (
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"golang.org/x/sys/cpu"
)

// detectBackend follows GODEBUG=cpu.avx512f=off and GODEBUG=cpu.avx2=off.
func detectBackend() backend {
	switch {
	case !cpu.X86.HasAVX2 || !cpu.X86.HasFMA:
		return backendPortable
	case cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA:
		return backendIFMA
	default:
		return backendAVX2
	}
}

func (l lanes) mul(z, x, y *vector) {
	switch activeBackend {
	case backendIFMA:
		if x == y {
			squareIFMA(z, x, 1, l)
		} else {
			mulIFMA(z, x, y, l)
		}
	case backendAVX2:
		if x == y {
			squareAVX2(z, x, l)
		} else {
			mulAVX2(z, x, y, l)
		}
	default:
		mulPortable(z, x, y, l)
	}
}

func (l lanes) square(z *vector, count int) {
	if activeBackend == backendIFMA {
		squareIFMA(z, z, count, l)
	} else {
		l.squareGeneric(z, count)
	}
}

func (l lanes) add(z, x, y *vector) {
	switch activeBackend {
	case backendIFMA:
		addIFMA(z, x, y, l)
	case backendAVX2:
		addAVX2(z, x, y, l)
	default:
		addPortable(z, x, y, l)
	}
}

func (l lanes) sub(z, x, y *vector) {
	switch activeBackend {
	case backendIFMA:
		subIFMA(z, x, y, l)
	case backendAVX2:
		subAVX2(z, x, y, l)
	default:
		subPortable(z, x, y, l)
	}
}

func (l lanes) selectEqual(x, y *vector) lanes {
	switch activeBackend {
	case backendIFMA:
		return l & compareIFMA(x, y)
	case backendAVX2:
		return l & compareAVX2(x, y)
	default:
		return l & comparePortable(x, y)
	}
}

func (v *vector) load(sources *elementPointers) {
	switch activeBackend {
	case backendIFMA:
		loadIFMA(v, sources)
	case backendAVX2:
		loadAVX2(v, sources)
	default:
		loadPortable(v, sources)
	}
}

func (v *vector) store(elements *[laneCount]fp.Element) {
	switch activeBackend {
	case backendIFMA:
		storeIFMA(elements, v)
	case backendAVX2:
		storeAVX2(elements, v)
	default:
		storePortable(elements, v)
	}
}

//go:noescape
func mulIFMA(z, x, y *vector, selected lanes)

//go:noescape
func squareIFMA(z, x *vector, count int, selected lanes)

//go:noescape
func addIFMA(z, x, y *vector, selected lanes)

//go:noescape
func subIFMA(z, x, y *vector, selected lanes)

//go:noescape
func compareIFMA(x, y *vector) (equal lanes)

//go:noescape
func loadIFMA(z *vector, sources *elementPointers)

//go:noescape
func storeIFMA(elements *[laneCount]fp.Element, x *vector)

//go:noescape
func mulAVX2(z, x, y *vector, selected lanes)

//go:noescape
func squareAVX2(z, x *vector, selected lanes)

//go:noescape
func addAVX2(z, x, y *vector, selected lanes)

//go:noescape
func subAVX2(z, x, y *vector, selected lanes)

//go:noescape
func compareAVX2(x, y *vector) (equal lanes)

//go:noescape
func loadAVX2(z *vector, sources *elementPointers)

//go:noescape
func storeAVX2(elements *[laneCount]fp.Element, x *vector)
