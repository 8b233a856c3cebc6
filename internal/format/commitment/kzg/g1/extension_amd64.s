//go:build !purego

// The multiplier of extension_amd64.go with AVX-512 IFMA. Its operands are normalized and at most 2p.

#include "go_asm.h"
#include "textflag.h"
#include "ifma_amd64.h"

#define STORE_FIELD(offset) LEAQ (offset)(BX), DI; STORE(DI)

// func setLeftIFMA(m *multiplier, x *extension)
TEXT ·setLeftIFMA(SB), NOSPLIT, $0-16
	MOVQ m+0(FP), BX
	MOVQ x+8(FP), SI
	LEAQ extension_im(SI), DX
	LOAD(SI); STORE_FIELD(multiplier_leftRe)
	ADD_MODULUS(0); SUBTRACT(DX); NORMALIZE; STORE_FIELD(multiplier_leftRe+512)
	LOAD(DX); STORE_FIELD(multiplier_leftIm)
	ADD(SI); NORMALIZE; STORE_FIELD(multiplier_leftIm+512)
	VZEROUPPER
	RET

// func setRightIFMA(m *multiplier, y *extension)
TEXT ·setRightIFMA(SB), NOSPLIT, $0-16
	MOVQ m+0(FP), BX
	MOVQ y+8(FP), SI
	LEAQ extension_im(SI), DX
	LOAD(SI); STORE_FIELD(multiplier_rightRe)
	DOUBLE; NORMALIZE; STORE_FIELD(multiplier_rightRe+512)
	LOAD(DX); STORE_FIELD(multiplier_rightIm)
	DOUBLE; NORMALIZE; STORE_FIELD(multiplier_rightIm+512)
	LOAD(DX); NEGATE(0); NORMALIZE; STORE_FIELD(multiplier_negatedRightIm)
	LOAD(DX); DOUBLE; NEGATE(1); NORMALIZE; STORE_FIELD(multiplier_negatedRightIm+512)
	VZEROUPPER
	RET

// SELECT_LIMB sets r to limb i of the lanes that indexes selects from the two vectors at base.
#define SELECT_LIMB(i, base, indexes, r) VMOVDQU64 (i*64)(base), r; VPERMT2Q (i*64+512)(base), indexes, r
#define SELECT_FACTOR_LIMB(i, base, r, t) SELECT_LIMB(i, base, Z26, t)
#define SELECTED_ROW(i, base, a0, a1, a2, a3, a4, a5, a6, a7, a8) \
	SELECT_LIMB(i, base, Z27, Z25); \
	ADD_ROW(Z25, a0, a1, a2, a3, a4, a5, a6, a7, a8)

// Each product, and the division, add at most 16 terms of 52 bits to a limb, so 100 products stay below 2^63.
//
// func sumProductsIFMA(z *vector, operands *multiplier, products []laneProduct, addend *vector, negated lanes)
TEXT ·sumProductsIFMA(SB), NOSPLIT, $0-49
	MOVQ z+0(FP), DI
	MOVQ operands+8(FP), R8
	MOVQ products_base+16(FP), BX
	MOVQ products_len+24(FP), CX
	MOVQ addend+40(FP), R9
	MOVBLZX negated+48(FP), AX
	KMOVW AX, K3
	CLEAR_PRODUCT
	LOAD(R9); NEGATE_MASKED(1) // The upper half of the product is not divided.

addProduct:
	VPMOVZXBQ laneProduct_leftLanes(BX), Z26
	VPMOVZXBQ laneProduct_rightLanes(BX), Z27
	MOVQ laneProduct_leftOffset(BX), SI
	MOVQ laneProduct_rightOffset(BX), DX
	ADDQ R8, SI
	ADDQ R8, DX
	FOR_EACH(SELECT_FACTOR_LIMB, SI)
	FOR_ROWS(SELECTED_ROW, DX)
	ADDQ $laneProduct__size, BX
	DECQ CX
	JNZ  addProduct

	DIVIDE_PRODUCT // 3.26p
	SUBTRACT_MODULUS_IF_LARGE; SUBTRACT_MODULUS_IF_LARGE; REDUCE; STORE(DI)
	VZEROUPPER
	RET
