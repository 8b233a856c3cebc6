//go:build !purego

// Field arithmetic on eight lanes with AVX-512 IFMA. A register holds one
// 52-bit limb of every lane. Operands and results are below the modulus p.

#include "textflag.h"

DATA modulus<>+0(SB)/8, $0xeffffffffaaab
DATA modulus<>+8(SB)/8, $0xfeb153ffffb9f
DATA modulus<>+16(SB)/8, $0x6b0f6241eabff
DATA modulus<>+24(SB)/8, $0x12bf6730d2a0f
DATA modulus<>+32(SB)/8, $0x764774b84f385
DATA modulus<>+40(SB)/8, $0x1ba7b6434bacd
DATA modulus<>+48(SB)/8, $0x1ea397fe69a4b
DATA modulus<>+56(SB)/8, $0x000000001a011
GLOBL modulus<>(SB), RODATA|NOPTR, $64

// -1/p mod 2^52
DATA negatedInverse<>+0(SB)/8, $0x3fffcfffcfffd
GLOBL negatedInverse<>(SB), RODATA|NOPTR, $8

DATA limbMask<>+0(SB)/8, $0xfffffffffffff
GLOBL limbMask<>(SB), RODATA|NOPTR, $8

// FOR_EACH calls F with an index i, a result register r and a temporary register t.
#define FOR_EACH(F) \
	F(0, Z16, Z0); F(1, Z17, Z1); F(2, Z18, Z2); F(3, Z19, Z3); \
	F(4, Z20, Z4); F(5, Z21, Z5); F(6, Z22, Z6); F(7, Z23, Z7)

#define LOAD_X(i, r, t) VMOVDQU64 (i*64)(SI), r
#define ADD_Y(i, r, t) VPADDQ (i*64)(DX), r, r
#define SUBTRACT_Y(i, r, t) VPADDQ.BCST modulus<>+(i*8)(SB), r, r; VPSUBQ (i*64)(DX), r, r
#define COMPARE_Y(i, r, t) VPTERNLOGQ $0xf6, (i*64)(DX), r, Z24 // Z24 |= r ^ y
#define SUBTRACT_MODULUS(i, r, t) VPSUBQ.BCST modulus<>+(i*8)(SB), r, t
#define SELECT_DIFFERENCE(i, r, t) VMOVDQA64 t, K1, r
#define MASK_LIMB(i, r, t) VPANDQ.BCST limbMask<>(SB), r, r
#define KEEP_UNSELECTED(i, r, t) VMOVDQU64 (i*64)(DI), K2, r
#define STORE_Z(i, r, t) VMOVDQU64 r, (i*64)(DI)
#define LOAD_ELEMENT(i, r, t) MOVQ (i*8)(SI), AX; VMOVDQU64.Z (AX), K1, t
#define STORE_ELEMENT(i, r, t) VMOVDQU64 t, K1, (i*48)(DI)

// LOAD_ARGUMENTS sets K2 to the lanes that are not selected.
#define LOAD_ARGUMENTS \
	MOVQ z+0(FP), DI; \
	MOVQ x+8(FP), SI; \
	MOVQ y+16(FP), DX; \
	MOVBLZX selected+24(FP), AX; \
	NOTL AX; \
	KMOVW AX, K2

#define CARRY(low, high) VPSRAQ $52, low, Z24; VPADDQ Z24, high, high

// REDUCE_AND_STORE takes a value r in [0, 2p) with signed, unnormalized limbs.
// It stores r - p in the lanes where that is not negative, and r in the others.
#define REDUCE_AND_STORE \
	FOR_EACH(SUBTRACT_MODULUS); \
	CARRY(Z0, Z1); CARRY(Z16, Z17); \
	CARRY(Z1, Z2); CARRY(Z17, Z18); \
	CARRY(Z2, Z3); CARRY(Z18, Z19); \
	CARRY(Z3, Z4); CARRY(Z19, Z20); \
	CARRY(Z4, Z5); CARRY(Z20, Z21); \
	CARRY(Z5, Z6); CARRY(Z21, Z22); \
	CARRY(Z6, Z7); CARRY(Z22, Z23); \
	VPSRAQ $63, Z7, Z24; \
	VPTESTNMQ Z24, Z24, K1; \
	FOR_EACH(SELECT_DIFFERENCE); \
	FOR_EACH(MASK_LIMB); \
	FOR_EACH(KEEP_UNSELECTED); \
	FOR_EACH(STORE_Z); \
	VZEROUPPER

// func addIFMA(z, x, y *vector, selected lanes)
TEXT ·addIFMA(SB), NOSPLIT, $0-25
	LOAD_ARGUMENTS
	FOR_EACH(LOAD_X)
	FOR_EACH(ADD_Y)
	REDUCE_AND_STORE
	RET

// func subIFMA(z, x, y *vector, selected lanes)
TEXT ·subIFMA(SB), NOSPLIT, $0-25
	LOAD_ARGUMENTS
	FOR_EACH(LOAD_X)
	FOR_EACH(SUBTRACT_Y)
	REDUCE_AND_STORE
	RET

// ADD_X_PRODUCTS adds one half of each limb of x times Z24 to a0 to a7.
#define ADD_X_PRODUCTS(MADD, a0, a1, a2, a3, a4, a5, a6, a7) \
	MADD Z0, Z24, a0; MADD Z1, Z24, a1; MADD Z2, Z24, a2; MADD Z3, Z24, a3; \
	MADD Z4, Z24, a4; MADD Z5, Z24, a5; MADD Z6, Z24, a6; MADD Z7, Z24, a7

// ADD_P_PRODUCTS adds one half of each limb of p times Z25 to a0 to a7.
#define ADD_P_PRODUCTS(MADD, a0, a1, a2, a3, a4, a5, a6, a7) \
	MADD.BCST modulus<>+0(SB), Z25, a0; MADD.BCST modulus<>+8(SB), Z25, a1; \
	MADD.BCST modulus<>+16(SB), Z25, a2; MADD.BCST modulus<>+24(SB), Z25, a3; \
	MADD.BCST modulus<>+32(SB), Z25, a4; MADD.BCST modulus<>+40(SB), Z25, a5; \
	MADD.BCST modulus<>+48(SB), Z25, a6; MADD.BCST modulus<>+56(SB), Z25, a7

// MONTGOMERY_STEP sets a1 to a8 to (a + x*y[i] + m*p) / 2^52, where m makes the
// division exact. A register receives at most 32 terms of 52 bits and one carry.
#define MONTGOMERY_STEP(i, a0, a1, a2, a3, a4, a5, a6, a7, a8) \
	VMOVDQU64 (i*64)(DX), Z24; \
	VPXORQ a8, a8, a8; \
	VPXORQ Z25, Z25, Z25; \
	ADD_X_PRODUCTS(VPMADD52LUQ, a0, a1, a2, a3, a4, a5, a6, a7); \
	VPMADD52LUQ.BCST negatedInverse<>(SB), a0, Z25; \
	ADD_X_PRODUCTS(VPMADD52HUQ, a1, a2, a3, a4, a5, a6, a7, a8); \
	ADD_P_PRODUCTS(VPMADD52LUQ, a0, a1, a2, a3, a4, a5, a6, a7); \
	ADD_P_PRODUCTS(VPMADD52HUQ, a1, a2, a3, a4, a5, a6, a7, a8); \
	CARRY(a0, a1)

#define CLEAR_LOWER_HALF \
	VPXORQ Z8, Z8, Z8; VPXORQ Z9, Z9, Z9; VPXORQ Z10, Z10, Z10; VPXORQ Z11, Z11, Z11; \
	VPXORQ Z12, Z12, Z12; VPXORQ Z13, Z13, Z13; VPXORQ Z14, Z14, Z14; VPXORQ Z15, Z15, Z15

// JOIN sets z to low>>right | high<<left.
#define JOIN(low, right, high, left, z) VPSRLQ $right, low, z; OR_SHIFTED(high, left, z)
#define OR_SHIFTED(high, left, z) VPSLLQ $left, high, Z24; VPORQ Z24, z, z

// Eight steps divide by 2^416, and the Montgomery factor of fp.Element is 2^384,
// so x is first multiplied by 2^32. IFMA ignores the upper 12 bits of a factor.
//
// func mulIFMA(z, x, y *vector, selected lanes)
TEXT ·mulIFMA(SB), NOSPLIT, $0-25
	LOAD_ARGUMENTS
	FOR_EACH(LOAD_X)
	VPSLLQ $32, Z16, Z0
	JOIN(Z16, 20, Z17, 32, Z1)
	JOIN(Z17, 20, Z18, 32, Z2)
	JOIN(Z18, 20, Z19, 32, Z3)
	JOIN(Z19, 20, Z20, 32, Z4)
	JOIN(Z20, 20, Z21, 32, Z5)
	JOIN(Z21, 20, Z22, 32, Z6)
	JOIN(Z22, 20, Z23, 32, Z7)
	CLEAR_LOWER_HALF
	MONTGOMERY_STEP(0, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16)
	MONTGOMERY_STEP(1, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17)
	MONTGOMERY_STEP(2, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18)
	MONTGOMERY_STEP(3, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19)
	MONTGOMERY_STEP(4, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20)
	MONTGOMERY_STEP(5, Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21)
	MONTGOMERY_STEP(6, Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22)
	MONTGOMERY_STEP(7, Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	REDUCE_AND_STORE
	RET

// SELECT_LIMB sets r to limb i of the lanes that indexes selects from the two vectors at base.
#define SELECT_LIMB(i, base, indexes, r) VMOVDQU64 (i*64)(base), r; VPERMT2Q (i*64+512)(base), indexes, r
#define SELECT_X(i, r, t) SELECT_LIMB(i, SI, Z26, t)
#define CLEAR(i, r, t) VPXORQ r, r, r

// PRODUCT_STEP adds x times limb i of y to a0 to a8.
#define PRODUCT_STEP(i, a0, a1, a2, a3, a4, a5, a6, a7, a8) \
	SELECT_LIMB(i, DX, Z27, Z24); \
	ADD_X_PRODUCTS(VPMADD52LUQ, a0, a1, a2, a3, a4, a5, a6, a7); \
	ADD_X_PRODUCTS(VPMADD52HUQ, a1, a2, a3, a4, a5, a6, a7, a8)

// REDUCTION_STEP is MONTGOMERY_STEP without a product.
#define REDUCTION_STEP(a0, a1, a2, a3, a4, a5, a6, a7, a8) \
	VPXORQ Z25, Z25, Z25; \
	VPMADD52LUQ.BCST negatedInverse<>(SB), a0, Z25; \
	ADD_P_PRODUCTS(VPMADD52LUQ, a0, a1, a2, a3, a4, a5, a6, a7); \
	ADD_P_PRODUCTS(VPMADD52HUQ, a1, a2, a3, a4, a5, a6, a7, a8); \
	CARRY(a0, a1)

// Each product, and the reduction, add at most 16 terms of 52 bits to a register, so 100
// products stay below 2^63. Their sum divided by 2^416 is far below p, so the result is below 2p.
//
// func sumProductsIFMA(z *vector, operands *multiplier, products []laneProduct)
TEXT ·sumProductsIFMA(SB), NOSPLIT, $0-40
	MOVQ z+0(FP), DI
	MOVQ operands+8(FP), AX
	MOVQ products_base+16(FP), BX
	MOVQ products_len+24(FP), CX
	KXORW K2, K2, K2
	CLEAR_LOWER_HALF
	FOR_EACH(CLEAR)

addProduct:
	VPMOVZXBQ 0(BX), Z26
	VPMOVZXBQ 8(BX), Z27
	MOVQ 16(BX), SI
	MOVQ 24(BX), DX
	ADDQ AX, SI
	ADDQ AX, DX
	FOR_EACH(SELECT_X)
	PRODUCT_STEP(0, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16)
	PRODUCT_STEP(1, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17)
	PRODUCT_STEP(2, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18)
	PRODUCT_STEP(3, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19)
	PRODUCT_STEP(4, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20)
	PRODUCT_STEP(5, Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21)
	PRODUCT_STEP(6, Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22)
	PRODUCT_STEP(7, Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	ADDQ $32, BX
	DECQ CX
	JNZ addProduct

	REDUCTION_STEP(Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16)
	REDUCTION_STEP(Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17)
	REDUCTION_STEP(Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18)
	REDUCTION_STEP(Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19)
	REDUCTION_STEP(Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20)
	REDUCTION_STEP(Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21)
	REDUCTION_STEP(Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22)
	REDUCTION_STEP(Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)
	REDUCE_AND_STORE
	RET

// func compareIFMA(x, y *vector) (equal lanes)
TEXT ·compareIFMA(SB), NOSPLIT, $0-17
	MOVQ x+0(FP), SI
	MOVQ y+8(FP), DX
	VPXORQ Z24, Z24, Z24
	FOR_EACH(LOAD_X)
	FOR_EACH(COMPARE_Y)
	VPTESTNMQ Z24, Z24, K1
	KMOVW K1, AX
	MOVB AX, equal+16(FP)
	VZEROUPPER
	RET

#define UNPACK(a, b, even, odd) VPUNPCKLQDQ b, a, even; VPUNPCKHQDQ b, a, odd
#define SHUFFLE(a, b, even, odd) VSHUFI64X2 $0x88, b, a, even; VSHUFI64X2 $0xdd, b, a, odd

// TRANSPOSE transposes the 8x8 words in Z0 to Z7. It overwrites Z8 to Z23.
#define TRANSPOSE \
	UNPACK(Z0, Z1, Z8, Z9); UNPACK(Z2, Z3, Z10, Z11); \
	UNPACK(Z4, Z5, Z12, Z13); UNPACK(Z6, Z7, Z14, Z15); \
	SHUFFLE(Z8, Z10, Z16, Z18); SHUFFLE(Z9, Z11, Z17, Z19); \
	SHUFFLE(Z12, Z14, Z20, Z22); SHUFFLE(Z13, Z15, Z21, Z23); \
	SHUFFLE(Z16, Z20, Z0, Z4); SHUFFLE(Z17, Z21, Z1, Z5); \
	SHUFFLE(Z18, Z22, Z2, Z6); SHUFFLE(Z19, Z23, Z3, Z7)

// SET_ELEMENT_MASK sets K1 to the six words of an fp.Element.
#define SET_ELEMENT_MASK MOVL $0x3f, AX; KMOVW AX, K1

// func loadIFMA(z *vector, sources *elementPointers)
TEXT ·loadIFMA(SB), NOSPLIT, $0-16
	MOVQ z+0(FP), DI
	MOVQ sources+8(FP), SI
	SET_ELEMENT_MASK
	FOR_EACH(LOAD_ELEMENT)
	TRANSPOSE
	VMOVDQA64 Z0, Z16
	JOIN(Z0, 52, Z1, 12, Z17)
	JOIN(Z1, 40, Z2, 24, Z18)
	JOIN(Z2, 28, Z3, 36, Z19)
	JOIN(Z3, 16, Z4, 48, Z20)
	VPSRLQ $4, Z4, Z21
	JOIN(Z4, 56, Z5, 8, Z22)
	VPSRLQ $44, Z5, Z23
	FOR_EACH(MASK_LIMB)
	FOR_EACH(STORE_Z)
	VZEROUPPER
	RET

// func storeIFMA(elements *[laneCount]fp.Element, x *vector)
TEXT ·storeIFMA(SB), NOSPLIT, $0-16
	MOVQ elements+0(FP), DI
	MOVQ x+8(FP), SI
	SET_ELEMENT_MASK
	FOR_EACH(LOAD_X)
	JOIN(Z16, 0, Z17, 52, Z0)
	JOIN(Z17, 12, Z18, 40, Z1)
	JOIN(Z18, 24, Z19, 28, Z2)
	JOIN(Z19, 36, Z20, 16, Z3)
	JOIN(Z20, 48, Z21, 4, Z4)
	OR_SHIFTED(Z22, 56, Z4)
	JOIN(Z22, 8, Z23, 44, Z5)
	TRANSPOSE
	FOR_EACH(STORE_ELEMENT)
	VZEROUPPER
	RET
