//go:build !purego

// Field arithmetic on eight lanes with AVX2. A register holds one 30-bit limb of
// the lanes 0, 4, 1, 5, 2, 6, 3 and 7, so VPMULUDQ multiplies lanes 0 to 3, or
// lanes 4 to 7 after a shift. Operands and results are below the modulus p.

#include "textflag.h"

#define REPEAT(symbol, i, value) \
	DATA symbol+(i*32+0)(SB)/8, $(value*0x100000001); \
	DATA symbol+(i*32+8)(SB)/8, $(value*0x100000001); \
	DATA symbol+(i*32+16)(SB)/8, $(value*0x100000001); \
	DATA symbol+(i*32+24)(SB)/8, $(value*0x100000001)

REPEAT(modulus<>, 0, 0x3fffaaab)
REPEAT(modulus<>, 1, 0x27fbffff)
REPEAT(modulus<>, 2, 0x153ffffb)
REPEAT(modulus<>, 3, 0x2affffac)
REPEAT(modulus<>, 4, 0x30f6241e)
REPEAT(modulus<>, 5, 0x034a83da)
REPEAT(modulus<>, 6, 0x112bf673)
REPEAT(modulus<>, 7, 0x12e13ce1)
REPEAT(modulus<>, 8, 0x2cd76477)
REPEAT(modulus<>, 9, 0x1ed90d2e)
REPEAT(modulus<>, 10, 0x29a4b1ba)
REPEAT(modulus<>, 11, 0x3a8e5ff9)
REPEAT(modulus<>, 12, 0x001a0111)
GLOBL modulus<>(SB), RODATA|NOPTR, $416

// -1/p mod 2^30
REPEAT(negatedInverse<>, 0, 0x3ffcfffd)
GLOBL negatedInverse<>(SB), RODATA|NOPTR, $32

REPEAT(limbMask<>, 0, 0x3fffffff)
GLOBL limbMask<>(SB), RODATA|NOPTR, $32

// Byte i is the mask bit of the lane in doubleword i.
DATA laneBits<>+0(SB)/8, $0x8008400420021001
GLOBL laneBits<>(SB), RODATA|NOPTR, $8

// Byte i is the doubleword of lane i.
DATA laneOrder<>+0(SB)/8, $0x0705030106040200
GLOBL laneOrder<>(SB), RODATA|NOPTR, $8

// FOR_EACH calls F with each limb's index and register. FOR_EACH_PAIR adds the next register.
#define FOR_EACH(F) \
	F(0, Y0); F(1, Y1); F(2, Y2); F(3, Y3); F(4, Y4); F(5, Y5); F(6, Y6); \
	F(7, Y7); F(8, Y8); F(9, Y9); F(10, Y10); F(11, Y11); F(12, Y12)

#define FOR_EACH_PAIR(F) \
	F(0, Y0, Y1); F(1, Y1, Y2); F(2, Y2, Y3); F(3, Y3, Y4); F(4, Y4, Y5); F(5, Y5, Y6); \
	F(6, Y6, Y7); F(7, Y7, Y8); F(8, Y8, Y9); F(9, Y9, Y10); F(10, Y10, Y11); F(11, Y11, Y12)

#define LOAD_X(i, r) VMOVDQU (i*32)(SI), r
#define STORE_Z(i, r) VMOVDQU r, (i*32)(DI)
#define CLEAR(i, r) VPXOR r, r, r
#define MASK_LIMB(i, r) VPAND limbMask<>(SB), r, r
#define ADD_Y(i, r) VPADDD (i*32)(DX), r, r
#define SUBTRACT_Y(i, r) VPSUBD (i*32)(DX), r, r
#define COMPARE_Y(i, r) VPXOR (i*32)(DX), r, r; VPOR r, Y13, Y13
#define SUBTRACT_MODULUS(i, r) VPSUBD modulus<>+(i*32)(SB), r, r
#define PROPAGATE_SIGN(i, r) VPADDD r, Y13, Y13; VPSRAD $30, Y13, Y13
#define ADD_MASKED_MODULUS(i, r) VPAND modulus<>+(i*32)(SB), Y13, Y14; VPADDD Y14, r, r
#define CARRY(i, low, high) VPSRAD $30, low, Y14; VPADDD Y14, high, high; MASK_LIMB(i, low)
#define KEEP_UNSELECTED(i, r) VBLENDVPS Y13, (i*32)(DI), r, r

#define LOAD_ARGUMENTS \
	MOVQ z+0(FP), DI; \
	MOVQ x+8(FP), SI; \
	MOVQ y+16(FP), DX; \
	MOVBLZX selected+24(FP), AX

// REDUCE_AND_STORE takes a value in [-p, p) with signed, unnormalized limbs, and
// adds p where it is negative. It stores the lanes in AX.
#define REDUCE_AND_STORE \
	CLEAR(0, Y13); \
	FOR_EACH(PROPAGATE_SIGN); \
	FOR_EACH(ADD_MASKED_MODULUS); \
	FOR_EACH_PAIR(CARRY); \
	VMOVD AX, X13; \
	VPBROADCASTD X13, Y13; \
	VPMOVZXBD laneBits<>(SB), Y14; \
	VPANDN Y14, Y13, Y13; \
	VPCMPEQD Y14, Y13, Y13; \
	FOR_EACH(KEEP_UNSELECTED); \
	FOR_EACH(STORE_Z); \
	VZEROUPPER

// func addAVX2(z, x, y *vector, selected lanes)
TEXT ·addAVX2(SB), NOSPLIT, $0-25
	LOAD_ARGUMENTS
	FOR_EACH(LOAD_X)
	FOR_EACH(ADD_Y)
	FOR_EACH(SUBTRACT_MODULUS)
	REDUCE_AND_STORE
	RET

// func subAVX2(z, x, y *vector, selected lanes)
TEXT ·subAVX2(SB), NOSPLIT, $0-25
	LOAD_ARGUMENTS
	FOR_EACH(LOAD_X)
	FOR_EACH(SUBTRACT_Y)
	REDUCE_AND_STORE
	RET

// JOIN sets Y13 to low>>right | high<<left.
#define JOIN(low, right, high, left) VPSRLD $(right), low, Y13; VPSLLD $(left), high, Y14; VPOR Y14, Y13, Y13

// A multiplication keeps the limbs of x times a power of 2 at R8, and the
// product's lanes 0 to 3 at R9. Its thirteen steps divide by 2^390, and the
// Montgomery factor of fp.Element is 2^384, so the product is scaled by 2^6.
#define STORE_SCALED(i, low, high, shift) JOIN(low, 30-shift, high, shift); MASK_LIMB(0, Y13); VMOVDQA Y13, (i*32+32)(R8)
#define STORE_TIMES_8(i, low, high) STORE_SCALED(i, low, high, 3)
#define STORE_TIMES_64(i, low, high) STORE_SCALED(i, low, high, 6)
#define SELECT_UPPER_LANES(i, r) VMOVSHDUP (i*32)(R8), r; VMOVDQA r, (i*32)(R8)
#define SAVE_LOWER_LANES(i, r) VMOVDQA r, (i*32)(R9)
#define MERGE_LOWER_LANES(i, r) VPSLLQ $32, r, r; VPOR (i*32)(R9), r, r
#define ADD_X_PRODUCT(j, a) VPMULUDQ (j*32)(R8), Y13, Y14; VPADDQ Y14, a, a
#define ADD_P_PRODUCT(j, a) VPMULUDQ (j*32)(R10), Y15, Y14; VPADDQ Y14, a, a
#define CARRY_WIDE(low, high) VPSRLQ $30, low, Y14; VPADDQ Y14, high, high; VPAND Y13, low, low

#define PREPARE_PRODUCT(STORE) \
	ANDQ $-32, R8; \
	LEAQ 416(R8), R9; \
	LEAQ modulus<>(SB), R10; \
	FOR_EACH(LOAD_X); \
	CLEAR(0, Y15); \
	STORE(-1, Y15, Y0); \
	FOR_EACH_PAIR(STORE)

// DIVIDE sets a1 to a12 and a0 to (a + m*p) / 2^30, where m makes the division exact.
#define DIVIDE(a0, a1, a2, a3, a4, a5, a6, a7, a8, a9, a10, a11, a12) \
	VPMULUDQ negatedInverse<>(SB), a0, Y15; \
	MASK_LIMB(0, Y15); \
	ADD_P_PRODUCT(0, a0); \
	VPSRLQ $30, a0, a0; \
	VPADDQ a0, a1, a1; \
	ADD_P_PRODUCT(1, a1); ADD_P_PRODUCT(2, a2); ADD_P_PRODUCT(3, a3); ADD_P_PRODUCT(4, a4); \
	ADD_P_PRODUCT(5, a5); ADD_P_PRODUCT(6, a6); ADD_P_PRODUCT(7, a7); ADD_P_PRODUCT(8, a8); \
	ADD_P_PRODUCT(9, a9); ADD_P_PRODUCT(10, a10); ADD_P_PRODUCT(11, a11); ADD_P_PRODUCT(12, a12); \
	CLEAR(0, a0)

#define NORMALIZE(a0, a1, a2, a3, a4, a5, a6, a7, a8, a9, a10, a11, a12) \
	VPMOVZXDQ limbMask<>(SB), Y13; \
	CARRY_WIDE(a0, a1); CARRY_WIDE(a1, a2); CARRY_WIDE(a2, a3); CARRY_WIDE(a3, a4); \
	CARRY_WIDE(a4, a5); CARRY_WIDE(a5, a6); CARRY_WIDE(a6, a7); CARRY_WIDE(a7, a8); \
	CARRY_WIDE(a8, a9); CARRY_WIDE(a9, a10); CARRY_WIDE(a10, a11); CARRY_WIDE(a11, a12)

// MONTGOMERY_STEP adds x*y[i] and divides.
#define MONTGOMERY_STEP(i, a0, a1, a2, a3, a4, a5, a6, a7, a8, a9, a10, a11, a12) \
	VMOVDQU (i*32)(DX), Y13; \
	ADD_X_PRODUCT(0, a0); ADD_X_PRODUCT(1, a1); ADD_X_PRODUCT(2, a2); ADD_X_PRODUCT(3, a3); ADD_X_PRODUCT(4, a4); \
	ADD_X_PRODUCT(5, a5); ADD_X_PRODUCT(6, a6); ADD_X_PRODUCT(7, a7); ADD_X_PRODUCT(8, a8); ADD_X_PRODUCT(9, a9); \
	ADD_X_PRODUCT(10, a10); ADD_X_PRODUCT(11, a11); ADD_X_PRODUCT(12, a12); \
	DIVIDE(a0, a1, a2, a3, a4, a5, a6, a7, a8, a9, a10, a11, a12)

// A step adds two terms below 2^60 to a register, so seven steps cannot overflow it.
//
// func mulAVX2(z, x, y *vector, selected lanes)
TEXT ·mulAVX2(SB), 0, $864-25
	LOAD_ARGUMENTS
	LEAQ 31(SP), R8
	PREPARE_PRODUCT(STORE_TIMES_64)

multiplyFourLanes:
	FOR_EACH(CLEAR)
	MONTGOMERY_STEP(0, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12)
	MONTGOMERY_STEP(1, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0)
	MONTGOMERY_STEP(2, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1)
	MONTGOMERY_STEP(3, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2)
	MONTGOMERY_STEP(4, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3)
	MONTGOMERY_STEP(5, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4)
	MONTGOMERY_STEP(6, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5)
	NORMALIZE(Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6)
	MONTGOMERY_STEP(7, Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6)
	MONTGOMERY_STEP(8, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7)
	MONTGOMERY_STEP(9, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8)
	MONTGOMERY_STEP(10, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9)
	MONTGOMERY_STEP(11, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10)
	MONTGOMERY_STEP(12, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11)
	NORMALIZE(Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12)

	TESTB $0xf0, AX
	JZ reduce
	CMPQ DX, y+16(FP)
	JNE merge
	FOR_EACH(SAVE_LOWER_LANES)
	FOR_EACH(SELECT_UPPER_LANES)
	ADDQ $4, DX // The last load from y then ends in the vector's padding.
	JMP multiplyFourLanes

merge:
	FOR_EACH(MERGE_LOWER_LANES)

reduce:
	FOR_EACH(SUBTRACT_MODULUS)
	REDUCE_AND_STORE
	RET

// ADD_SQUARE adds the square of limb i to a, and sets Y13 to twice that limb.
#define ADD_SQUARE(i, a) VMOVDQA (i*32)(R8), Y13; ADD_X_PRODUCT(i, a); VPADDD Y13, Y13, Y13

// Step i adds x[i]^2 and 2*x[i]*x[j] for j < i. In units of 2^60, the first eight
// steps add to a register at most 8 for x and less than 7 for the limbs of p, and
// each of the other five adds at most 3.
//
// func squareAVX2(z, x *vector, selected lanes)
TEXT ·squareAVX2(SB), 0, $864-17
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), SI
	MOVBLZX selected+16(FP), AX
	XORL CX, CX
	LEAQ 31(SP), R8
	PREPARE_PRODUCT(STORE_TIMES_8)

multiplyFourLanes:
	FOR_EACH(CLEAR)
	ADD_SQUARE(0, Y0)
	DIVIDE(Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12)
	ADD_SQUARE(1, Y2); ADD_X_PRODUCT(0, Y1)
	DIVIDE(Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0)
	ADD_SQUARE(2, Y4); ADD_X_PRODUCT(0, Y2); ADD_X_PRODUCT(1, Y3)
	DIVIDE(Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1)
	ADD_SQUARE(3, Y6); ADD_X_PRODUCT(0, Y3); ADD_X_PRODUCT(1, Y4); ADD_X_PRODUCT(2, Y5)
	DIVIDE(Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2)
	ADD_SQUARE(4, Y8); ADD_X_PRODUCT(0, Y4); ADD_X_PRODUCT(1, Y5); ADD_X_PRODUCT(2, Y6); ADD_X_PRODUCT(3, Y7)
	DIVIDE(Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3)
	ADD_SQUARE(5, Y10); ADD_X_PRODUCT(0, Y5); ADD_X_PRODUCT(1, Y6); ADD_X_PRODUCT(2, Y7); ADD_X_PRODUCT(3, Y8)
	ADD_X_PRODUCT(4, Y9)
	DIVIDE(Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4)
	ADD_SQUARE(6, Y12); ADD_X_PRODUCT(0, Y6); ADD_X_PRODUCT(1, Y7); ADD_X_PRODUCT(2, Y8); ADD_X_PRODUCT(3, Y9)
	ADD_X_PRODUCT(4, Y10); ADD_X_PRODUCT(5, Y11)
	DIVIDE(Y6, Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5)
	ADD_SQUARE(7, Y1); ADD_X_PRODUCT(0, Y7); ADD_X_PRODUCT(1, Y8); ADD_X_PRODUCT(2, Y9); ADD_X_PRODUCT(3, Y10)
	ADD_X_PRODUCT(4, Y11); ADD_X_PRODUCT(5, Y12); ADD_X_PRODUCT(6, Y0)
	DIVIDE(Y7, Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6)
	NORMALIZE(Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7)
	ADD_SQUARE(8, Y3); ADD_X_PRODUCT(0, Y8); ADD_X_PRODUCT(1, Y9); ADD_X_PRODUCT(2, Y10); ADD_X_PRODUCT(3, Y11)
	ADD_X_PRODUCT(4, Y12); ADD_X_PRODUCT(5, Y0); ADD_X_PRODUCT(6, Y1); ADD_X_PRODUCT(7, Y2)
	DIVIDE(Y8, Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7)
	ADD_SQUARE(9, Y5); ADD_X_PRODUCT(0, Y9); ADD_X_PRODUCT(1, Y10); ADD_X_PRODUCT(2, Y11); ADD_X_PRODUCT(3, Y12)
	ADD_X_PRODUCT(4, Y0); ADD_X_PRODUCT(5, Y1); ADD_X_PRODUCT(6, Y2); ADD_X_PRODUCT(7, Y3); ADD_X_PRODUCT(8, Y4)
	DIVIDE(Y9, Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8)
	ADD_SQUARE(10, Y7); ADD_X_PRODUCT(0, Y10); ADD_X_PRODUCT(1, Y11); ADD_X_PRODUCT(2, Y12); ADD_X_PRODUCT(3, Y0)
	ADD_X_PRODUCT(4, Y1); ADD_X_PRODUCT(5, Y2); ADD_X_PRODUCT(6, Y3); ADD_X_PRODUCT(7, Y4); ADD_X_PRODUCT(8, Y5)
	ADD_X_PRODUCT(9, Y6)
	DIVIDE(Y10, Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9)
	ADD_SQUARE(11, Y9); ADD_X_PRODUCT(0, Y11); ADD_X_PRODUCT(1, Y12); ADD_X_PRODUCT(2, Y0); ADD_X_PRODUCT(3, Y1)
	ADD_X_PRODUCT(4, Y2); ADD_X_PRODUCT(5, Y3); ADD_X_PRODUCT(6, Y4); ADD_X_PRODUCT(7, Y5); ADD_X_PRODUCT(8, Y6)
	ADD_X_PRODUCT(9, Y7); ADD_X_PRODUCT(10, Y8)
	DIVIDE(Y11, Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10)
	ADD_SQUARE(12, Y11); ADD_X_PRODUCT(0, Y12); ADD_X_PRODUCT(1, Y0); ADD_X_PRODUCT(2, Y1); ADD_X_PRODUCT(3, Y2)
	ADD_X_PRODUCT(4, Y3); ADD_X_PRODUCT(5, Y4); ADD_X_PRODUCT(6, Y5); ADD_X_PRODUCT(7, Y6); ADD_X_PRODUCT(8, Y7)
	ADD_X_PRODUCT(9, Y8); ADD_X_PRODUCT(10, Y9); ADD_X_PRODUCT(11, Y10)
	DIVIDE(Y12, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11)
	NORMALIZE(Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y8, Y9, Y10, Y11, Y12)

	TESTB $0xf0, AX
	JZ reduce
	TESTL CX, CX
	JNE merge
	FOR_EACH(SAVE_LOWER_LANES)
	FOR_EACH(SELECT_UPPER_LANES)
	INCL CX
	JMP multiplyFourLanes

merge:
	FOR_EACH(MERGE_LOWER_LANES)

reduce:
	FOR_EACH(SUBTRACT_MODULUS)
	REDUCE_AND_STORE
	RET

// func compareAVX2(x, y *vector) (equal lanes)
TEXT ·compareAVX2(SB), NOSPLIT, $0-17
	MOVQ x+0(FP), SI
	MOVQ y+8(FP), DX
	CLEAR(0, Y13)
	CLEAR(0, Y14)
	FOR_EACH(LOAD_X)
	FOR_EACH(COMPARE_Y)
	VPCMPEQD Y14, Y13, Y13
	VPMOVZXBD laneOrder<>(SB), Y14
	VPERMD Y13, Y14, Y13
	VMOVMSKPS Y13, AX
	MOVB AX, equal+16(FP)
	VZEROUPPER
	RET

// TRANSPOSE transposes 4x4 doublewords in each 128-bit half.
#define TRANSPOSE(a, b, c, d) \
	VPUNPCKLDQ b, a, Y12; VPUNPCKHDQ b, a, Y13; VPUNPCKLDQ d, c, Y14; VPUNPCKHDQ d, c, Y15; \
	VPUNPCKLQDQ Y14, Y12, a; VPUNPCKHQDQ Y14, Y12, b; VPUNPCKLQDQ Y15, Y13, c; VPUNPCKHQDQ Y15, Y13, d

// LOAD_ELEMENTS and STORE_ELEMENTS move the elements of lane and lane+2.
#define LOAD_ELEMENTS(lane, a, b, c) \
	MOVQ (lane*8)(SI), AX; \
	MOVQ (lane*8+16)(SI), DX; \
	VBROADCASTI128 0(AX), a; VINSERTI128 $1, 0(DX), a, a; \
	VBROADCASTI128 16(AX), b; VINSERTI128 $1, 16(DX), b, b; \
	VBROADCASTI128 32(AX), c; VINSERTI128 $1, 32(DX), c, c

#define STORE_ELEMENTS(lane, a, b, c) \
	VEXTRACTI128 $0, a, (lane*48+0)(DI); VEXTRACTI128 $1, a, (lane*48+96)(DI); \
	VEXTRACTI128 $0, b, (lane*48+16)(DI); VEXTRACTI128 $1, b, (lane*48+112)(DI); \
	VEXTRACTI128 $0, c, (lane*48+32)(DI); VEXTRACTI128 $1, c, (lane*48+128)(DI)

#define FOR_EACH_LANE_PAIR(F) F(0, Y0, Y4, Y8); F(4, Y1, Y5, Y9); F(1, Y2, Y6, Y10); F(5, Y3, Y7, Y11)
#define TRANSPOSE_ALL TRANSPOSE(Y0, Y1, Y2, Y3); TRANSPOSE(Y4, Y5, Y6, Y7); TRANSPOSE(Y8, Y9, Y10, Y11)
#define STORE_LIMB(i, low, high) JOIN(low, 30-2*i, high, 2*i+2); MASK_LIMB(0, Y13); VMOVDQU Y13, (i*32+32)(DI)
#define JOIN_LIMBS(i, low, high) JOIN(low, 2*i, high, 30-2*i); VMOVDQA Y13, low

// func loadAVX2(z *vector, sources *elementPointers)
TEXT ·loadAVX2(SB), NOSPLIT, $0-16
	MOVQ z+0(FP), DI
	MOVQ sources+8(FP), SI
	FOR_EACH_LANE_PAIR(LOAD_ELEMENTS)
	TRANSPOSE_ALL
	CLEAR(0, Y12)
	FOR_EACH_PAIR(STORE_LIMB)
	MASK_LIMB(0, Y0)
	STORE_Z(0, Y0)
	VZEROUPPER
	RET

// func storeAVX2(elements *[laneCount]fp.Element, x *vector)
TEXT ·storeAVX2(SB), NOSPLIT, $0-16
	MOVQ elements+0(FP), DI
	MOVQ x+8(FP), SI
	FOR_EACH(LOAD_X)
	FOR_EACH_PAIR(JOIN_LIMBS)
	TRANSPOSE_ALL
	FOR_EACH_LANE_PAIR(STORE_ELEMENTS)
	VZEROUPPER
	RET
