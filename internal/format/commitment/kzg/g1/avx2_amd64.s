//go:build !purego

// Field arithmetic on eight lanes with AVX2 and FMA, in two halves of four lanes.
//
// A value v is held as v/2^384, in eight doubles. Limb j is a multiple of its unit 2^(48j-384),
// and at most 2^47 + 2^5 units in magnitude. |v| is below p. Column k of a product has the unit
// 2^(48k-768), so columns 8 to 15 are the limbs of the Montgomery product. All operations are exact:
//
//   - A double that holds the bias of column k, plus less than 2^51 units, is rounded to units of k.
//     Adding x*y to it therefore adds only the high part of that product.
//   - The difference of the old and the new sum, plus x*y, is the low part: at most 2^47 units of
//     column k-1.
//
// A product of two limbs thus takes two multiplications and two additions, which use different
// ports. See journal/decisions/kzg-floating-point.md.

#include "go_asm.h"
#include "textflag.h"

#define MODULUS(j) ·floatTable+(floatConstants_modulus+(j)*32)(SB)
#define BIAS(k) ·floatTable+(floatConstants_biases+(k)*32)(SB)
#define X(j) ((j)*64)(SI)
#define Y(j) ((j)*64)(DX)
#define Z(j) ((j)*64)(DI)
#define COLUMN(k) ((k)*64)(R8)

// Bit i of quadword i is set.
DATA laneBits<>+0(SB)/8, $1
DATA laneBits<>+8(SB)/8, $2
DATA laneBits<>+16(SB)/8, $4
DATA laneBits<>+24(SB)/8, $8
GLOBL laneBits<>(SB), RODATA|NOPTR, $32

DATA limbMask<>+0(SB)/8, $0xffffffffffff
GLOBL limbMask<>(SB), RODATA|NOPTR, $8

// FOR_EACH calls F with each limb's index and register.
#define FOR_EACH(F) F(0, Y0); F(1, Y1); F(2, Y2); F(3, Y3); F(4, Y4); F(5, Y5); F(6, Y6); F(7, Y7)

#define LOAD_X(j, r) VMOVUPD X(j), r
#define ADD_Y(j, r) VADDPD Y(j), r, r
#define SUBTRACT_Y(j, r) VSUBPD Y(j), r, r
#define STORE_Z(j, r) VMOVUPD r, Z(j)
#define KEEP_UNSELECTED(j, r) VBLENDVPD Y9, Z(j), r, r
#define SUBTRACT_MULTIPLE(j, r) VFNMADD231PD MODULUS(j), Y8, r

// SELECT_HALVES sets BX to the distance to the other half, or to 0 if the lanes in AX are all in the first.
#define SELECT_HALVES XORL BX, BX; MOVL $32, CX; TESTB $0xf0, AX; CMOVLNE CX, BX

// NEXT_HALF moves the pointers to the other half, and jumps to label unless that is the first.
#define NEXT_HALF(label) ADDQ BX, SI; ADDQ BX, DX; ADDQ BX, R8; NEGQ BX; JS label

// SPLIT moves the multiples of the next limb's unit from r, which is limb j, to carry.
#define SPLIT(j, r, carry) VMOVUPD BIAS(j+9), Y15; VADDPD Y15, r, carry; VSUBPD Y15, carry, carry; VSUBPD carry, r, r

// NORMALIZE takes limbs below 2^52 units. All carries move at once, and each is at most 2^4 units.
#define NORMALIZE \
	SPLIT(0, Y0, Y8); SPLIT(1, Y1, Y9); SPLIT(2, Y2, Y10); SPLIT(3, Y3, Y11); \
	SPLIT(4, Y4, Y12); SPLIT(5, Y5, Y13); SPLIT(6, Y6, Y14); \
	VADDPD Y8, Y1, Y1; VADDPD Y9, Y2, Y2; VADDPD Y10, Y3, Y3; VADDPD Y11, Y4, Y4; \
	VADDPD Y12, Y5, Y5; VADDPD Y13, Y6, Y6; VADDPD Y14, Y7, Y7

// ESTIMATE_MULTIPLE sets Y8 to the integer nearest to v/p, from the highest limb in Y7.
#define ESTIMATE_MULTIPLE \
	VMOVUPD ·floatTable+floatConstants_integerBias(SB), Y8; \
	VFMADD231PD ·floatTable+floatConstants_reciprocal(SB), Y7, Y8; \
	VSUBPD ·floatTable+floatConstants_integerBias(SB), Y8, Y8

// REDUCE leaves |v| at most slightly above p/2, so that a multiple of p becomes 0 in every limb.
#define REDUCE ESTIMATE_MULTIPLE; FOR_EACH(SUBTRACT_MULTIPLE); NORMALIZE

// STORE_SELECTED stores the lanes in the low four bits of AX, and moves AX and DI to the next half.
#define STORE_SELECTED \
	NOTL AX; \
	TESTB $0x0f, AX; \
	JZ store; \
	VMOVQ AX, X9; \
	VPBROADCASTQ X9, Y9; \
	VPAND laneBits<>(SB), Y9, Y9; \
	VPCMPEQQ laneBits<>(SB), Y9, Y9; \
	FOR_EACH(KEEP_UNSELECTED); \
store: \
	FOR_EACH(STORE_Z); \
	NOTL AX; \
	SHRL $4, AX; \
	ADDQ $32, DI

#define LOAD_ARGUMENTS \
	MOVQ z+0(FP), DI; \
	MOVQ x+8(FP), SI; \
	MOVQ y+16(FP), DX; \
	MOVBLZX selected+24(FP), AX; \
	SELECT_HALVES

// func addAVX2(z, x, y *vector, selected lanes)
TEXT ·addAVX2(SB), NOSPLIT, $0-25
	LOAD_ARGUMENTS

half:
	FOR_EACH(LOAD_X)
	FOR_EACH(ADD_Y)
	REDUCE
	STORE_SELECTED
	NEXT_HALF(half)
	VZEROUPPER
	RET

// func subAVX2(z, x, y *vector, selected lanes)
TEXT ·subAVX2(SB), NOSPLIT, $0-25
	LOAD_ARGUMENTS

half:
	FOR_EACH(LOAD_X)
	FOR_EACH(SUBTRACT_Y)
	REDUCE
	STORE_SELECTED
	NEXT_HALF(half)
	VZEROUPPER
	RET

// A multiplication has eight rows. Row i adds x*y[i] and q*p to the columns from i on, where q makes
// column i a carry. The halves alternate, which hides the latency of q. Y9 to Y15 hold limbs 1 to 7 of p.
//
// A column loses its bias two rows before its own. Until then it gets at most ten low parts, and high parts
// of 4.7*2^47 units, so it stays below 2^51 units. Afterwards it stays below 2^52.

// PREPARE_ROW adds x[0]*multiplier and q*p[0] to the columns i and i+1, which are in Y7 and Y8.
// It stores q in place of column i. The other half's row then runs while q is computed.
#define PREPARE_ROW(i, multiplier) \
	VMOVUPD X(0), Y3; \
	VMOVUPD BIAS(i+1), Y4; \
	VMOVAPD Y4, Y5; \
	VFMADD231PD Y3, multiplier, Y5; \
	VSUBPD Y5, Y4, Y4; \
	VSUBPD Y4, Y8, Y8; \
	VFMADD231PD Y3, multiplier, Y4; \
	VADDPD Y4, Y7, Y7; \
	VMOVUPD ·floatTable+floatConstants_quotientFactor(SB), Y3; \
	VMOVUPD BIAS(i+9), Y4; \
	VMOVAPD Y4, Y5; \
	VFMADD231PD Y3, Y7, Y5; \
	VSUBPD Y5, Y4, Y4; \
	VFMADD231PD Y3, Y7, Y4; \
	VMOVUPD Y4, COLUMN(i); \
	VFMADD231PD MODULUS(0), Y4, Y7; \
	VADDPD Y7, Y8, Y8; \
	VMOVUPD Y8, COLUMN(i+1)

// ADD_BOTH adds x[j]*multiplier and q*p to the column in low. It sets high to source plus their high parts.
#define ADD_BOTH(j, multiplier, p, low, high, source) \
	VMOVUPD source, Y4; \
	VMOVUPD X(j), Y5; \
	VFMADD213PD Y4, multiplier, Y5; \
	VMOVAPD p, high; \
	VFMADD213PD Y5, Y1, high; \
	VSUBPD Y5, Y4, Y4; \
	VSUBPD high, Y5, Y5; \
	VFMADD231PD X(j), multiplier, Y4; \
	VFMADD231PD p, Y1, Y5; \
	VADDPD Y4, low, low; \
	VADDPD Y5, low, low

// ADD_MODULUS is ADD_BOTH without x.
#define ADD_MODULUS(j, multiplier, p, low, high, source) \
	VMOVUPD source, Y4; \
	VMOVAPD p, high; \
	VFMADD213PD Y4, Y1, high; \
	VSUBPD high, Y4, Y4; \
	VFMADD231PD p, Y1, Y4; \
	VADDPD Y4, low, low

// ROW calls Fj for limb j with the multiplier Mj. SOURCE gives the columns from i+2 on, and NEXT prepares row i+1.
#define ROW(i, SOURCE, NEXT, F1, F2, F3, F4, F5, F6, F7, M1, M2, M3, M4, M5, M6, M7) \
	VMOVUPD COLUMN(i), Y1; \
	VMOVUPD COLUMN(i+1), Y7; \
	F1(1, M1, Y9, Y7, Y8, SOURCE(i+2)); \
	VSUBPD BIAS(i+2), Y8, Y8; \
	F2(2, M2, Y10, Y8, Y2, SOURCE(i+3)); \
	F3(3, M3, Y11, Y2, Y3, SOURCE(i+4)); VMOVUPD Y2, COLUMN(i+3); \
	F4(4, M4, Y12, Y3, Y2, SOURCE(i+5)); VMOVUPD Y3, COLUMN(i+4); \
	F5(5, M5, Y13, Y2, Y3, SOURCE(i+6)); VMOVUPD Y2, COLUMN(i+5); \
	F6(6, M6, Y14, Y3, Y2, SOURCE(i+7)); VMOVUPD Y3, COLUMN(i+6); \
	F7(7, M7, Y15, Y2, Y3, BIAS(i+8)); VMOVUPD Y2, COLUMN(i+7); \
	VMOVUPD Y3, COLUMN(i+8); \
	NEXT(i+1)

#define PREPARE_MULTIPLY_ROW(i) VMOVUPD Y(i), Y0; PREPARE_ROW(i, Y0)
#define PREPARE_SQUARE_ROW(i) VMOVUPD X(i), Y0; VADDPD Y0, Y0, Y0; PREPARE_ROW(i, Y0)
#define STORE_LOW_COLUMNS(i) VMOVUPD Y7, COLUMN(i); VMOVUPD Y8, COLUMN(i+1)

// PREPARE_PRODUCT takes the address of the columns, before their alignment, in R8.
#define PREPARE_PRODUCT \
	ANDQ $-64, R8; \
first: \
	VXORPD Y7, Y7, Y7; \
	VXORPD Y8, Y8, Y8; \
	VMOVUPD Y(0), Y0; \
	PREPARE_ROW(0, Y0); \
	NEXT_HALF(first); \
	VMOVUPD MODULUS(1), Y9; VMOVUPD MODULUS(2), Y10; VMOVUPD MODULUS(3), Y11; VMOVUPD MODULUS(4), Y12; \
	VMOVUPD MODULUS(5), Y13; VMOVUPD MODULUS(6), Y14; VMOVUPD MODULUS(7), Y15

#define LOAD_UNBIASED(k, r) VMOVUPD COLUMN(k), r; VSUBPD BIAS(k), r, r

// The product is at most p^2/2^384 + p/2 in magnitude, which is 0.61p.
#define FINISH_PRODUCT \
half: \
	VMOVUPD COLUMN(8), Y0; VMOVUPD COLUMN(9), Y1; \
	LOAD_UNBIASED(10, Y2); LOAD_UNBIASED(11, Y3); LOAD_UNBIASED(12, Y4); \
	LOAD_UNBIASED(13, Y5); LOAD_UNBIASED(14, Y6); LOAD_UNBIASED(15, Y7); \
	NORMALIZE; \
	STORE_SELECTED; \
	NEXT_HALF(half); \
	VZEROUPPER

#define MULTIPLY_ROW(i, SOURCE, NEXT, label) \
label: \
	VMOVUPD Y(i), Y0; \
	ROW(i, SOURCE, NEXT, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, Y0, Y0, Y0, Y0, Y0, Y0, Y0); \
	NEXT_HALF(label)

// func mulAVX2(z, x, y *vector, selected lanes)
TEXT ·mulAVX2(SB), 0, $1088-25
	LOAD_ARGUMENTS
	LEAQ 63(SP), R8
	PREPARE_PRODUCT
	MULTIPLY_ROW(0, BIAS, PREPARE_MULTIPLY_ROW, row0)
	MULTIPLY_ROW(1, COLUMN, PREPARE_MULTIPLY_ROW, row1)
	MULTIPLY_ROW(2, COLUMN, PREPARE_MULTIPLY_ROW, row2)
	MULTIPLY_ROW(3, COLUMN, PREPARE_MULTIPLY_ROW, row3)
	MULTIPLY_ROW(4, COLUMN, PREPARE_MULTIPLY_ROW, row4)
	MULTIPLY_ROW(5, COLUMN, PREPARE_MULTIPLY_ROW, row5)
	MULTIPLY_ROW(6, COLUMN, PREPARE_MULTIPLY_ROW, row6)
	MULTIPLY_ROW(7, COLUMN, STORE_LOW_COLUMNS, row7)
	FINISH_PRODUCT
	RET

// Row i of a square adds 2*x[i]*x[j] for j < i, with the multiplier in Y0, and x[i]^2, with that in Y6.
#define SQUARE_ROW(i, label, NEXT, F1, F2, F3, F4, F5, F6, F7, M1, M2, M3, M4, M5, M6, M7) \
label: \
	VMOVUPD X(i), Y6; \
	VADDPD Y6, Y6, Y0; \
	ROW(i, COLUMN, NEXT, F1, F2, F3, F4, F5, F6, F7, M1, M2, M3, M4, M5, M6, M7); \
	NEXT_HALF(label)

// func squareAVX2(z, x *vector, selected lanes)
TEXT ·squareAVX2(SB), 0, $1088-17
	MOVQ z+0(FP), DI
	MOVQ x+8(FP), SI
	MOVQ SI, DX
	MOVBLZX selected+16(FP), AX
	SELECT_HALVES
	LEAQ 63(SP), R8
	PREPARE_PRODUCT

row0:
	ROW(0, BIAS, PREPARE_SQUARE_ROW, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, Y0, Y0, Y0, Y0, Y0, Y0, Y0)
	NEXT_HALF(row0)
	SQUARE_ROW(1, row1, PREPARE_SQUARE_ROW, ADD_BOTH, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, Y6, Y0, Y0, Y0, Y0, Y0, Y0)
	SQUARE_ROW(2, row2, PREPARE_SQUARE_ROW, ADD_BOTH, ADD_BOTH, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, Y0, Y6, Y0, Y0, Y0, Y0, Y0)
	SQUARE_ROW(3, row3, PREPARE_SQUARE_ROW, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, Y0, Y0, Y6, Y0, Y0, Y0, Y0)
	SQUARE_ROW(4, row4, PREPARE_SQUARE_ROW, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_MODULUS, ADD_MODULUS, ADD_MODULUS, Y0, Y0, Y0, Y6, Y0, Y0, Y0)
	SQUARE_ROW(5, row5, PREPARE_SQUARE_ROW, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_MODULUS, ADD_MODULUS, Y0, Y0, Y0, Y0, Y6, Y0, Y0)
	SQUARE_ROW(6, row6, PREPARE_SQUARE_ROW, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_MODULUS, Y0, Y0, Y0, Y0, Y0, Y6, Y0)
	SQUARE_ROW(7, row7, STORE_LOW_COLUMNS, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, ADD_BOTH, Y0, Y0, Y0, Y0, Y0, Y0, Y6)
	FINISH_PRODUCT
	RET

#define COLLECT_BITS(j, r) VORPD r, Y0, Y0

// MATCH_ZEROS sets CX to the lanes in which Y0 is 0 or -0.
#define MATCH_ZEROS VXORPD Y1, Y1, Y1; VPSLLQ $1, Y0, Y0; VPCMPEQQ Y1, Y0, Y0; VMOVMSKPD Y0, CX

// func compareAVX2(x, y *vector) (equal lanes)
TEXT ·compareAVX2(SB), NOSPLIT, $0-17
	MOVQ x+0(FP), SI
	MOVQ y+8(FP), DX
	XORL AX, AX
	MOVL $32, BX

half:
	// The lowest limb of the reduced difference nearly always shows that the values differ.
	LOAD_X(0, Y0); SUBTRACT_Y(0, Y0)
	LOAD_X(7, Y7); SUBTRACT_Y(7, Y7)
	ESTIMATE_MULTIPLE
	SUBTRACT_MULTIPLE(0, Y0)
	SPLIT(0, Y0, Y8)
	MATCH_ZEROS
	TESTL CX, CX
	JZ next
	FOR_EACH(LOAD_X)
	FOR_EACH(SUBTRACT_Y)
	REDUCE
	FOR_EACH(COLLECT_BITS)
	MATCH_ZEROS

next:
	ORB CX, AX
	RORB $4, AX
	NEXT_HALF(half)
	MOVB AX, equal+16(FP)
	VZEROUPPER
	RET

// LOAD_WORDS sets a and b to the words 2i and 2i+1 of the elements at AX, CX, R9 and R10.
#define LOAD_WORDS(i, a, b) \
	VMOVDQU (i*16)(AX), X14; VINSERTI128 $1, (i*16)(R9), Y14, Y14; \
	VMOVDQU (i*16)(CX), X15; VINSERTI128 $1, (i*16)(R10), Y15, Y15; \
	VPUNPCKLQDQ Y15, Y14, a; VPUNPCKHQDQ Y15, Y14, b

// JOIN sets r to low>>right | high<<left.
#define JOIN(low, right, high, left, r) VPSRLQ $(right), low, Y14; VPSLLQ $(left), high, r; VPOR Y14, r, r

// UNPACK_WORDS splits three words into four limbs. Y15 holds limbMask.
#define UNPACK_WORDS(w0, w1, w2, l0, l1, l2, l3) \
	VPAND Y15, w0, l0; \
	JOIN(w0, 48, w1, 16, l1); VPAND Y15, l1, l1; \
	JOIN(w1, 32, w2, 32, l2); VPAND Y15, l2, l2; \
	VPSRLQ $16, w2, l3

#define CONVERT_TO_DOUBLE(j, r) VPOR BIAS(j+8), r, r; VSUBPD BIAS(j+8), r, r

// func loadAVX2(z *vector, sources *elementPointers)
TEXT ·loadAVX2(SB), NOSPLIT, $0-16
	MOVQ z+0(FP), DI
	MOVQ sources+8(FP), SI
	MOVL $32, BX

half:
	MOVQ 0(SI), AX
	MOVQ 8(SI), CX
	MOVQ 16(SI), R9
	MOVQ 24(SI), R10
	LOAD_WORDS(0, Y8, Y9); LOAD_WORDS(1, Y10, Y11); LOAD_WORDS(2, Y12, Y13)
	VPBROADCASTQ limbMask<>(SB), Y15
	UNPACK_WORDS(Y8, Y9, Y10, Y0, Y1, Y2, Y3)
	UNPACK_WORDS(Y11, Y12, Y13, Y4, Y5, Y6, Y7)
	FOR_EACH(CONVERT_TO_DOUBLE)
	NORMALIZE
	FOR_EACH(STORE_Z)
	ADDQ $32, DI
	NEXT_HALF(half)
	VZEROUPPER
	RET

#define ADD_TO_SUM(j, r) VADDPD r, Y8, Y8
#define ADD_MASKED_MODULUS(j, r) VANDPD MODULUS(j), Y8, Y9; VADDPD Y9, r, r

// CONVERT_TO_INTEGER adds the signed carry in Y8, and leaves the next one there. It shifts the
// biased double's bits, which are positive, and then removes the bias from the carry.
#define CONVERT_TO_INTEGER(j, r) \
	VMOVUPD BIAS(j+8), Y9; \
	VADDPD Y9, r, r; \
	VPADDQ Y8, r, r; \
	VPSRLQ $48, r, Y8; \
	VPSRLQ $48, Y9, Y9; \
	VPSUBQ Y9, Y8, Y8; \
	VPAND Y15, r, r

#define PACK_WORDS(w0, w1, w2, l0, l1, l2, l3) JOIN(l0, 0, l1, 48, w0); JOIN(l1, 16, l2, 32, w1); JOIN(l2, 32, l3, 16, w2)

#define STORE_WORDS(i, a, b) \
	VPUNPCKLQDQ b, a, Y14; VMOVDQU X14, (i*16)(DI); VEXTRACTI128 $1, Y14, (i*16+96)(DI); \
	VPUNPCKHQDQ b, a, Y14; VMOVDQU X14, (i*16+48)(DI); VEXTRACTI128 $1, Y14, (i*16+144)(DI)

// func storeAVX2(elements *[laneCount]fp.Element, x *vector)
TEXT ·storeAVX2(SB), NOSPLIT, $0-16
	MOVQ elements+0(FP), DI
	MOVQ x+8(FP), SI
	MOVL $32, BX

half:
	FOR_EACH(LOAD_X)

	// The rounded sum of the limbs has the sign of v, because the highest nonzero one exceeds all lower ones together.
	VXORPD Y8, Y8, Y8
	VXORPD Y10, Y10, Y10
	FOR_EACH(ADD_TO_SUM)
	VCMPPD $1, Y10, Y8, Y8
	FOR_EACH(ADD_MASKED_MODULUS)
	VPXOR Y8, Y8, Y8
	VPBROADCASTQ limbMask<>(SB), Y15
	FOR_EACH(CONVERT_TO_INTEGER)
	PACK_WORDS(Y8, Y9, Y10, Y0, Y1, Y2, Y3)
	PACK_WORDS(Y11, Y12, Y13, Y4, Y5, Y6, Y7)
	STORE_WORDS(0, Y8, Y9); STORE_WORDS(1, Y10, Y11); STORE_WORDS(2, Y12, Y13)
	ADDQ $192, DI
	NEXT_HALF(half)
	VZEROUPPER
	RET
