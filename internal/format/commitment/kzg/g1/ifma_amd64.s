//go:build !purego

// Field arithmetic with AVX-512 IFMA. Operands and results are reduced.

#include "textflag.h"
#include "ifma_amd64.h"

#define LOAD_ARGUMENTS \
	MOVQ z+0(FP), DI; \
	MOVQ x+8(FP), SI; \
	MOVQ y+16(FP), DX; \
	SELECT_LANES(selected+24(FP))

// func addIFMA(z, x, y *vector, selected lanes)
TEXT ·addIFMA(SB), NOSPLIT, $0-25
	LOAD_ARGUMENTS
	LOAD(SI); ADD(DX); REDUCE; STORE_SELECTED(DI)
	VZEROUPPER
	RET

// func subIFMA(z, x, y *vector, selected lanes)
TEXT ·subIFMA(SB), NOSPLIT, $0-25
	LOAD_ARGUMENTS
	LOAD(SI); ADD_MODULUS(0); SUBTRACT(DX); REDUCE; STORE_SELECTED(DI)
	VZEROUPPER
	RET

// y need only be normalized, if x*y is below 6p^2.
//
// func mulIFMA(z, x, y *vector, selected lanes)
TEXT ·mulIFMA(SB), NOSPLIT, $0-25
	LOAD_ARGUMENTS
	MULTIPLY_ELEMENT(SI, DX); REDUCE; STORE_SELECTED(DI)
	VZEROUPPER
	RET

// Each intermediate square is below 1.5p.
//
// func squareIFMA(z, x *vector, count int, selected lanes)
TEXT ·squareIFMA(SB), NOSPLIT, $0-25
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ count+16(FP), CX
	SELECT_LANES(selected+24(FP))
	LOAD(SI)

square:
	SET_SHIFTED_FACTOR(16, 36); SET_SQUARE; DIVIDE_PRODUCT
	DECQ CX
	JZ   done
	NORMALIZE
	JMP  square

done:
	REDUCE; STORE_SELECTED(DI)
	VZEROUPPER
	RET

#define COMPARE_LIMB(i, base, r, t) VPTERNLOGQ $0xf6, (i*64)(base), r, Z24 // Z24 |= r ^ limb

// func compareIFMA(x, y *vector) (equal lanes)
TEXT ·compareIFMA(SB), NOSPLIT, $0-17
	MOVQ x+0(FP), SI
	MOVQ y+8(FP), DX
	CLEAR_REGISTER(Z24)
	LOAD(SI)
	FOR_EACH(COMPARE_LIMB, DX)
	VPTESTNMQ Z24, Z24, K1
	KMOVW K1, AX
	MOVB AX, equal+16(FP)
	VZEROUPPER
	RET

// SET_ELEMENT_MASK sets K1 to the six words of an fp.Element.
#define SET_ELEMENT_MASK MOVL $0x3f, AX; KMOVW AX, K1
#define LOAD_ELEMENT(i, base, r, t) MOVQ (i*8)(base), AX; VMOVDQU64.Z (AX), K1, t

// func loadIFMA(z *vector, sources *elementPointers)
TEXT ·loadIFMA(SB), NOSPLIT, $0-16
	MOVQ z+0(FP), DI
	MOVQ sources+8(FP), SI
	SET_ELEMENT_MASK
	FOR_EACH(LOAD_ELEMENT, SI); TRANSPOSE; SPLIT_WORDS(Z0, Z1, Z2, Z3, Z4, Z5); STORE(DI)
	VZEROUPPER
	RET

#define STORE_ELEMENT(i, base, r, t) VMOVDQU64 t, K1, (i*48)(base)

// func storeIFMA(elements *[laneCount]fp.Element, x *vector)
TEXT ·storeIFMA(SB), NOSPLIT, $0-16
	MOVQ elements+0(FP), DI
	MOVQ x+8(FP), SI
	SET_ELEMENT_MASK
	LOAD(SI)
	JOIN(Z16, 0, Z17, 52, Z0)
	JOIN(Z17, 12, Z18, 40, Z1)
	JOIN(Z18, 24, Z19, 28, Z2)
	JOIN(Z19, 36, Z20, 16, Z3)
	JOIN(Z20, 48, Z21, 4, Z4)
	OR_SHIFTED(Z22, 56, Z4)
	JOIN(Z22, 8, Z23, 44, Z5)
	TRANSPOSE
	FOR_EACH(STORE_ELEMENT, DI)
	VZEROUPPER
	RET
