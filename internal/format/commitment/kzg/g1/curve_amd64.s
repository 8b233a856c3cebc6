//go:build !purego

// The formulas of affine.go and jacobian.go with AVX-512 IFMA. They normalize
// intermediate values without reducing them. A comment gives the bound of each value.

#include "go_asm.h"
#include "textflag.h"
#include "ifma_amd64.h"

#define SUM_X R8
#define SUM_Y R9
#define ADDEND_X R10
#define ADDEND_Y R11
#define DENOMINATOR R12
#define PRODUCT R13

#define LOAD_ADDITION \
	MOVQ sum+0(FP), SUM_X; \
	MOVQ addend+8(FP), ADDEND_X; \
	MOVQ denominator+16(FP), DENOMINATOR; \
	MOVQ product+24(FP), PRODUCT; \
	LEAQ affineBlock_y(SUM_X), SUM_Y; \
	LEAQ affineBlock_y(ADDEND_X), ADDEND_Y; \
	SELECT_LANES(affineBlock_finite(ADDEND_X))

// Between the routines for a jacobianBlock, x is below 10p, y below 2p and z at most 4p.
#define POINT_X R8
#define POINT_Y R9
#define POINT_Z R10
#define T0 R11
#define T1 R12
#define T2 R13
#define T3 BX

#define LOAD_JACOBIAN \
	MOVQ p+0(FP), POINT_X; \
	LEAQ jacobianBlock_y(POINT_X), POINT_Y; \
	LEAQ jacobianBlock_z(POINT_X), POINT_Z; \
	LEAQ jacobianBlock_temporaries(POINT_X), T0; \
	LEAQ 512(T0), T1; \
	LEAQ 1024(T0), T2; \
	LEAQ 1536(T0), T3

// A point has 96 bytes: x is the start of the first 64, and y the end of the last 64.
#define LOAD_WORDS(i, offset, r, t) MOVQ (i*8)(SI), AX; VMOVDQU64 offset(AX), t
#define OR_LIMB(i, a, r, t) VPORQ r, Z25, Z25

// func loadPointsIFMA(block *affineBlock, points *pointPointers, negated lanes)
TEXT ·loadPointsIFMA(SB), NOSPLIT, $0-17
	MOVQ block+0(FP), DI
	MOVQ points+8(FP), SI
	LEAQ affineBlock_y(DI), DX
	MOVBLZX negated+16(FP), BX
	FOR_EACH(LOAD_WORDS, 0); TRANSPOSE; SPLIT_WORDS(Z0, Z1, Z2, Z3, Z4, Z5); STORE(DI)
	FOR_EACH(LOAD_WORDS, 32); TRANSPOSE; SPLIT_WORDS(Z2, Z3, Z4, Z5, Z6, Z7)
	CLEAR_REGISTER(Z25)
	FOR_EACH(OR_LIMB, 0)
	VPTESTMQ Z25, Z25, K3
	KMOVW K3, AX
	MOVB AX, affineBlock_finite(DI)
	ANDL AX, BX
	KMOVW BX, K3
	NEGATE_MASKED(0); NORMALIZE; STORE(DX)
	VZEROUPPER
	RET

#define PREFETCH_POINT(i, a, r, t) MOVQ (i*8)(SI), AX; PREFETCHT0 (AX); PREFETCHT0 95(AX)

// func prefetchPoints(points *pointPointers)
TEXT ·prefetchPoints(SB), NOSPLIT, $0-8
	MOVQ points+0(FP), SI
	FOR_EACH(PREFETCH_POINT, 0)
	RET

// func accumulateSlopeIFMA(sum, addend *affineBlock, denominator, product *vector, hasSlope bool)
TEXT ·accumulateSlopeIFMA(SB), NOSPLIT, $0-33
	LOAD_ADDITION
	CMPB hasSlope+32(FP), $0
	JNE  multiply
	LOAD(ADDEND_X); ADD_MODULUS(0); SUBTRACT(SUM_X); NORMALIZE; STORE(DENOMINATOR) // 2p
	LOAD(ADDEND_Y); ADD_MODULUS(0); SUBTRACT(SUM_Y); NORMALIZE; STORE(ADDEND_Y)    // 2p

multiply:
	MULTIPLY(PRODUCT, ADDEND_Y); NORMALIZE; STORE(ADDEND_Y)            // 1.26p
	MULTIPLY(PRODUCT, DENOMINATOR); NORMALIZE; STORE_SELECTED(PRODUCT) // 1.26p
	VZEROUPPER
	RET

// The slope replaces ADDEND_Y, and carries a factor of 2^16: see slopeScale.
//
// func finishAdditionIFMA(sum, addend *affineBlock, denominator, product *vector)
TEXT ·finishAdditionIFMA(SB), NOSPLIT, $0-32
	LOAD_ADDITION
	MULTIPLY(PRODUCT, ADDEND_Y); NORMALIZE; STORE(ADDEND_Y)                // 1.26p
	MULTIPLY(PRODUCT, DENOMINATOR); NORMALIZE; STORE_SELECTED(PRODUCT)     // 1.26p
	SQUARE(ADDEND_Y); ADD_MODULUS(1); SUBTRACT(SUM_X); SUBTRACT(ADDEND_X)  // 3.26p
	STORE(ADDEND_X)
	NEGATE(2); ADD(SUM_X); NORMALIZE                                       // 5p
	SET_SHIFTED_FACTOR(16, 36); MULTIPLY_FACTOR(ADDEND_Y); ADD_MODULUS(0); SUBTRACT(SUM_Y) // 2.26p
	SUBTRACT_MODULUS_IF_LARGE; REDUCE; STORE_SELECTED(SUM_Y)
	LOAD(ADDEND_X); SUBTRACT_MODULUS_IF_LARGE; SUBTRACT_MODULUS_IF_LARGE; REDUCE; STORE_SELECTED(SUM_X)
	VZEROUPPER
	RET

#define TRIPLE_LIMB(i, a, r, t) VPADDQ r, r, t; VPADDQ t, r, r

// It negates both y and z, which gives the same point, so that y is a sum of products with one division.
//
// func doubleIFMA(p *jacobianBlock, count int)
TEXT ·doubleIFMA(SB), NOSPLIT, $0-16
	LOAD_JACOBIAN
	MOVQ count+8(FP), CX

double:
	SQUARE(POINT_X); FOR_EACH(TRIPLE_LIMB, 0); NORMALIZE; STORE(T1)          // m: 3.8p
	SQUARE(POINT_Y); DOUBLE; NORMALIZE; STORE(T0)                            // 2y^2: 2.6p
	MULTIPLY(POINT_Y, POINT_Z); DOUBLE; NEGATE(2); NORMALIZE; STORE(POINT_Z) // 4p
	MULTIPLY(POINT_X, T0); DOUBLE; STORE(T2)                                 // s: 2.6p
	SQUARE(T1); ADD_MODULUS(3); SUBTRACT(T2); SUBTRACT(T2); NORMALIZE; STORE(POINT_X) // 9.3p
	ADD_MODULUS(2); SUBTRACT(T2); NORMALIZE; STORE(T2)                       // x' - s: 13.3p
	LOAD_FACTOR(T0); SET_SQUARE; DOUBLE_PRODUCT
	LOAD_FACTOR(T1); ADD_PRODUCT(T2); DIVIDE_PRODUCT; NORMALIZE; STORE(POINT_Y) // 1.26p
	DECQ CX
	JNZ  double
	VZEROUPPER
	RET

// func addAffineIFMA(p *jacobianBlock, a, b *vector, selected lanes)
TEXT ·addAffineIFMA(SB), NOSPLIT, $0-25
	LOAD_JACOBIAN
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	SELECT_LANES(selected+24(FP))
	SQUARE(POINT_Z); NORMALIZE; STORE(T0)                                              // z^2: 1.26p
	MULTIPLY(POINT_Z, T0); NORMALIZE; STORE(T1)                                        // z^3: 1.26p
	MULTIPLY_ELEMENT(SI, T0); ADD_MODULUS(4); SUBTRACT(POINT_X); NORMALIZE; STORE(T0)  // h: 17.4p
	MULTIPLY_ELEMENT(DX, T1); ADD_MODULUS(1); SUBTRACT(POINT_Y); NORMALIZE; STORE(T1)  // r: 3.4p
	SQUARE(T0); NORMALIZE; STORE(T2)                                                   // h^2: 1.26p
	MULTIPLY(POINT_Z, T0); NORMALIZE; STORE_SELECTED(POINT_Z)                          // 1.26p
	MULTIPLY(T0, T2); NEGATE(1); NORMALIZE; STORE(T3)                                  // -h^3: 2p
	MULTIPLY(POINT_X, T2); STORE(T2)                                                   // xh^2: 1.26p
	SQUARE(T1); ADD(T3); ADD_MODULUS(2); SUBTRACT(T2); SUBTRACT(T2); NORMALIZE; STORE_SELECTED(POINT_X) // 7.3p
	NEGATE(3); ADD(T2); NORMALIZE; STORE(T2)                                           // xh^2 - x': 9.3p
	LOAD_FACTOR(POINT_Y); CLEAR_PRODUCT; ADD_PRODUCT(T3)
	LOAD_FACTOR(T1); ADD_PRODUCT(T2); DIVIDE_PRODUCT; NORMALIZE; STORE_SELECTED(POINT_Y) // 1.26p
	VZEROUPPER
	RET
