// Macros for field arithmetic on eight lanes with AVX-512 IFMA. A register holds one
// 52-bit limb of every lane.
//
//	Z0 to Z7    a factor, or temporary values
//	Z8 to Z23   a product; its upper half, Z16 to Z23, is the result r of the other macros
//	Z24 to Z27  temporary values
//
// A value is normalized if it is not negative and its limbs are below 2^52, and reduced if it is also
// below the modulus p. A factor must be normalized. Between multiplications, limbs are signed 64-bit integers.

DATA modulus<>+0(SB)/8, $0xeffffffffaaab
DATA modulus<>+8(SB)/8, $0xfeb153ffffb9f
DATA modulus<>+16(SB)/8, $0x6b0f6241eabff
DATA modulus<>+24(SB)/8, $0x12bf6730d2a0f
DATA modulus<>+32(SB)/8, $0x764774b84f385
DATA modulus<>+40(SB)/8, $0x1ba7b6434bacd
DATA modulus<>+48(SB)/8, $0x1ea397fe69a4b
DATA modulus<>+56(SB)/8, $0x000000001a011
GLOBL modulus<>(SB), RODATA|NOPTR, $64

// 2^-52 mod p, which is just below p/4.
DATA inverseRadix<>+0(SB)/8, $0x04be07d2027cb
DATA inverseRadix<>+8(SB)/8, $0xd7786e39002d4
DATA inverseRadix<>+16(SB)/8, $0xf51047083c4dd
DATA inverseRadix<>+24(SB)/8, $0x96079a7670223
DATA inverseRadix<>+32(SB)/8, $0x04ca513044b79
DATA inverseRadix<>+40(SB)/8, $0x6615d3780ea11
DATA inverseRadix<>+48(SB)/8, $0xf9a5623d6a279
DATA inverseRadix<>+56(SB)/8, $0x0000000006803
GLOBL inverseRadix<>(SB), RODATA|NOPTR, $64

// -1/p mod 2^52
DATA negatedInverse<>+0(SB)/8, $0x3fffcfffcfffd
GLOBL negatedInverse<>(SB), RODATA|NOPTR, $8

DATA limbMask<>+0(SB)/8, $0xfffffffffffff
GLOBL limbMask<>(SB), RODATA|NOPTR, $8

// The highest limb of 1.5p.
DATA threeHalves<>+0(SB)/8, $0x27019
GLOBL threeHalves<>(SB), RODATA|NOPTR, $8

// FOR_EACH calls F with a limb's index i, the argument a, a result register r and a temporary register t.
#define FOR_EACH(F, a) \
	F(0, a, Z16, Z0); F(1, a, Z17, Z1); F(2, a, Z18, Z2); F(3, a, Z19, Z3); \
	F(4, a, Z20, Z4); F(5, a, Z21, Z5); F(6, a, Z22, Z6); F(7, a, Z23, Z7)

#define LOAD_LIMB(i, base, r, t) VMOVDQU64 (i*64)(base), r
#define LOAD_FACTOR_LIMB(i, base, r, t) VMOVDQU64 (i*64)(base), t
#define BROADCAST_FACTOR_LIMB(i, symbol, r, t) VPBROADCASTQ symbol+(i*8)(SB), t
#define STORE_LIMB(i, base, r, t) VMOVDQU64 r, (i*64)(base)
#define KEEP_UNSELECTED_LIMB(i, base, r, t) VMOVDQU64 (i*64)(base), K2, r
#define ADD_LIMB(i, base, r, t) VPADDQ (i*64)(base), r, r
#define SUBTRACT_LIMB(i, base, r, t) VPSUBQ (i*64)(base), r, r
#define ADD_MODULUS_LIMB(i, shift, r, t) VPSLLQ.BCST $shift, modulus<>+(i*8)(SB), t; VPADDQ t, r, r
#define NEGATE_LIMB(i, shift, r, t) VPSLLQ.BCST $shift, modulus<>+(i*8)(SB), t; VPSUBQ r, t, r
#define NEGATE_MASKED_LIMB(i, shift, r, t) VPSLLQ.BCST $shift, modulus<>+(i*8)(SB), t; VPSUBQ r, t, K3, r
#define DOUBLE_LIMB(i, a, r, t) VPADDQ r, r, r
#define MASK_LIMB(i, a, r, t) VPANDQ.BCST limbMask<>(SB), r, r
#define SUBTRACT_MODULUS_LIMB(i, a, r, t) VPSUBQ.BCST modulus<>+(i*8)(SB), r, t
#define SUBTRACT_MODULUS_MASKED_LIMB(i, a, r, t) VPSUBQ.BCST modulus<>+(i*8)(SB), r, K1, r
#define SELECT_DIFFERENCE_LIMB(i, a, r, t) VMOVDQA64 t, K1, r

#define LOAD(base) FOR_EACH(LOAD_LIMB, base)
#define STORE(base) FOR_EACH(STORE_LIMB, base)
#define ADD(base) FOR_EACH(ADD_LIMB, base)
#define SUBTRACT(base) FOR_EACH(SUBTRACT_LIMB, base)
#define DOUBLE FOR_EACH(DOUBLE_LIMB, 0)

// ADD_MODULUS adds p<<shift to r. NEGATE subtracts r from it, and NEGATE_MASKED does so in the lanes of K3.
#define ADD_MODULUS(shift) FOR_EACH(ADD_MODULUS_LIMB, shift)
#define NEGATE(shift) FOR_EACH(NEGATE_LIMB, shift)
#define NEGATE_MASKED(shift) FOR_EACH(NEGATE_MASKED_LIMB, shift)

// SELECT_LANES sets K2 to the lanes that STORE_SELECTED leaves unchanged. It overwrites AX.
#define SELECT_LANES(selected) MOVBLZX selected, AX; NOTL AX; KMOVW AX, K2
#define STORE_SELECTED(base) FOR_EACH(KEEP_UNSELECTED_LIMB, base); STORE(base)

#define CARRY(low, high) VPSRAQ $52, low, Z24; VPADDQ Z24, high, high

#define NORMALIZE \
	CARRY(Z16, Z17); CARRY(Z17, Z18); CARRY(Z18, Z19); CARRY(Z19, Z20); \
	CARRY(Z20, Z21); CARRY(Z21, Z22); CARRY(Z22, Z23); \
	FOR_EACH(MASK_LIMB, 0)

// REDUCE reduces an r in [0, 2p).
#define REDUCE \
	FOR_EACH(SUBTRACT_MODULUS_LIMB, 0); \
	CARRY(Z0, Z1); CARRY(Z16, Z17); \
	CARRY(Z1, Z2); CARRY(Z17, Z18); \
	CARRY(Z2, Z3); CARRY(Z18, Z19); \
	CARRY(Z3, Z4); CARRY(Z19, Z20); \
	CARRY(Z4, Z5); CARRY(Z20, Z21); \
	CARRY(Z5, Z6); CARRY(Z21, Z22); \
	CARRY(Z6, Z7); CARRY(Z22, Z23); \
	VPSRAQ $63, Z7, Z24; \
	VPTESTNMQ Z24, Z24, K1; \
	FOR_EACH(SELECT_DIFFERENCE_LIMB, 0); \
	FOR_EACH(MASK_LIMB, 0)

// SUBTRACT_MODULUS_IF_LARGE subtracts p where r exceeds about 1.5p. It reads only the highest
// limb, in which p is 106,513 and the missing carries are at most 2,048.
#define SUBTRACT_MODULUS_IF_LARGE VPCMPGTQ.BCST threeHalves<>(SB), Z23, K1; FOR_EACH(SUBTRACT_MODULUS_MASKED_LIMB, 0)

// JOIN sets z to low>>right | high<<left.
#define JOIN(low, right, high, left, z) VPSRLQ $right, low, z; OR_SHIFTED(high, left, z)
#define OR_SHIFTED(high, left, z) VPSLLQ $left, high, Z24; VPORQ Z24, z, z

// SET_SHIFTED_FACTOR sets the factor to a normalized r times 2^left, which must be below 2^416.
// right is 52 - left. IFMA ignores the upper 12 bits of a factor's limbs.
#define SET_SHIFTED_FACTOR(left, right) \
	VPSLLQ $left, Z16, Z0; \
	JOIN(Z16, right, Z17, left, Z1); JOIN(Z17, right, Z18, left, Z2); JOIN(Z18, right, Z19, left, Z3); \
	JOIN(Z19, right, Z20, left, Z4); JOIN(Z20, right, Z21, left, Z5); JOIN(Z21, right, Z22, left, Z6); \
	JOIN(Z22, right, Z23, left, Z7)

#define LOAD_FACTOR(base) FOR_EACH(LOAD_FACTOR_LIMB, base)

#define FOR_PRODUCT_LIMBS(F) \
	F(Z8); F(Z9); F(Z10); F(Z11); F(Z12); F(Z13); F(Z14); F(Z15); \
	F(Z16); F(Z17); F(Z18); F(Z19); F(Z20); F(Z21); F(Z22); F(Z23)
#define CLEAR_REGISTER(r) VPXORQ r, r, r
#define DOUBLE_REGISTER(r) VPADDQ r, r, r
#define CLEAR_PRODUCT FOR_PRODUCT_LIMBS(CLEAR_REGISTER)
#define DOUBLE_PRODUCT FOR_PRODUCT_LIMBS(DOUBLE_REGISTER)

// FOR_ROWS calls F with an index i, the argument a, and the product's limbs i to i+8.
#define FOR_ROWS(F, a) \
	F(0, a, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16); \
	F(1, a, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17); \
	F(2, a, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18); \
	F(3, a, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19); \
	F(4, a, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20); \
	F(5, a, Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21); \
	F(6, a, Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22); \
	F(7, a, Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23)

// ADD_ROW adds the factor times limb to a0 to a8.
#define ADD_HALVES(MADD, limb, a0, a1, a2, a3, a4, a5, a6, a7) \
	MADD Z0, limb, a0; MADD Z1, limb, a1; MADD Z2, limb, a2; MADD Z3, limb, a3; \
	MADD Z4, limb, a4; MADD Z5, limb, a5; MADD Z6, limb, a6; MADD Z7, limb, a7
#define ADD_ROW(limb, a0, a1, a2, a3, a4, a5, a6, a7, a8) \
	ADD_HALVES(VPMADD52LUQ, limb, a0, a1, a2, a3, a4, a5, a6, a7); \
	ADD_HALVES(VPMADD52HUQ, limb, a1, a2, a3, a4, a5, a6, a7, a8)

#define PRODUCT_ROW(i, base, a0, a1, a2, a3, a4, a5, a6, a7, a8) \
	VMOVDQU64 (i*64)(base), Z25; \
	ADD_ROW(Z25, a0, a1, a2, a3, a4, a5, a6, a7, a8)

// ADD_PRODUCT adds the factor times the vector at base to the product: at most 16 terms of 52 bits to each limb.
#define ADD_PRODUCT(base) FOR_ROWS(PRODUCT_ROW, base)

// SET_SQUARE sets the product to the square of the factor.
#define PAIR(a, b, low, high) VPMADD52LUQ a, b, low; VPMADD52HUQ a, b, high
#define SET_SQUARE \
	CLEAR_PRODUCT; \
	PAIR(Z0, Z1, Z9, Z10); PAIR(Z0, Z2, Z10, Z11); PAIR(Z0, Z3, Z11, Z12); PAIR(Z0, Z4, Z12, Z13); \
	PAIR(Z0, Z5, Z13, Z14); PAIR(Z0, Z6, Z14, Z15); PAIR(Z0, Z7, Z15, Z16); PAIR(Z1, Z2, Z11, Z12); \
	PAIR(Z1, Z3, Z12, Z13); PAIR(Z1, Z4, Z13, Z14); PAIR(Z1, Z5, Z14, Z15); PAIR(Z1, Z6, Z15, Z16); \
	PAIR(Z1, Z7, Z16, Z17); PAIR(Z2, Z3, Z13, Z14); PAIR(Z2, Z4, Z14, Z15); PAIR(Z2, Z5, Z15, Z16); \
	PAIR(Z2, Z6, Z16, Z17); PAIR(Z2, Z7, Z17, Z18); PAIR(Z3, Z4, Z15, Z16); PAIR(Z3, Z5, Z16, Z17); \
	PAIR(Z3, Z6, Z17, Z18); PAIR(Z3, Z7, Z18, Z19); PAIR(Z4, Z5, Z17, Z18); PAIR(Z4, Z6, Z18, Z19); \
	PAIR(Z4, Z7, Z19, Z20); PAIR(Z5, Z6, Z19, Z20); PAIR(Z5, Z7, Z20, Z21); PAIR(Z6, Z7, Z21, Z22); \
	DOUBLE_PRODUCT; \
	PAIR(Z0, Z0, Z8, Z9); PAIR(Z1, Z1, Z10, Z11); PAIR(Z2, Z2, Z12, Z13); PAIR(Z3, Z3, Z14, Z15); \
	PAIR(Z4, Z4, Z16, Z17); PAIR(Z5, Z5, Z18, Z19); PAIR(Z6, Z6, Z20, Z21); PAIR(Z7, Z7, Z22, Z23)

// DIVISION_ROW divides by 2^52 modulo p, with inverseRadix as the factor. Unlike a
// Montgomery step, it does not wait for a quotient.
#define DIVISION_ROW(low, a0, a1, a2, a3, a4, a5, a6, a7, a8) CARRY(low, a0); ADD_ROW(low, a0, a1, a2, a3, a4, a5, a6, a7, a8)

// DIVIDE_PRODUCT sets r to the product divided by 2^416 modulo p, with limbs that are not normalized.
// r is below product/2^416 + 1.25p: the last division row adds up to p/4, and the Montgomery step up to p.
#define DIVIDE_PRODUCT \
	FOR_EACH(BROADCAST_FACTOR_LIMB, inverseRadix<>); \
	DIVISION_ROW(Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17); \
	DIVISION_ROW(Z9, Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18); \
	DIVISION_ROW(Z10, Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19); \
	DIVISION_ROW(Z11, Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20); \
	DIVISION_ROW(Z12, Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21); \
	DIVISION_ROW(Z13, Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22); \
	DIVISION_ROW(Z14, Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23); \
	FOR_EACH(BROADCAST_FACTOR_LIMB, modulus<>); \
	CLEAR_REGISTER(Z25); \
	VPMADD52LUQ.BCST negatedInverse<>(SB), Z15, Z25; \
	ADD_ROW(Z25, Z15, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23); \
	CARRY(Z15, Z16)

// These set r to a product divided by 2^416. If both operands are below 2^12*p, r is below 1.26p.
#define MULTIPLY_FACTOR(y) CLEAR_PRODUCT; ADD_PRODUCT(y); DIVIDE_PRODUCT
#define MULTIPLY(x, y) LOAD_FACTOR(x); MULTIPLY_FACTOR(y)
#define SQUARE(x) LOAD_FACTOR(x); SET_SQUARE; DIVIDE_PRODUCT

// MULTIPLY_ELEMENT is MULTIPLY with the divisor 2^384, the Montgomery factor of fp.Element.
// x is below 2p, and r below x*y/(9p) + 1.25p.
#define MULTIPLY_ELEMENT(x, y) LOAD(x); SET_SHIFTED_FACTOR(32, 20); MULTIPLY_FACTOR(y)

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

// SPLIT_WORDS sets r to the integer with the 64-bit words w0 to w5.
#define SPLIT_WORDS(w0, w1, w2, w3, w4, w5) \
	VMOVDQA64 w0, Z16; \
	JOIN(w0, 52, w1, 12, Z17); \
	JOIN(w1, 40, w2, 24, Z18); \
	JOIN(w2, 28, w3, 36, Z19); \
	JOIN(w3, 16, w4, 48, Z20); \
	VPSRLQ $4, w4, Z21; \
	JOIN(w4, 56, w5, 8, Z22); \
	VPSRLQ $44, w5, Z23; \
	FOR_EACH(MASK_LIMB, 0)
