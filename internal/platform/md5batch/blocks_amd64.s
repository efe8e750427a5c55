#include "textflag.h"

// Y0 to Y3 hold the state, and Y16 to Y31 the 16 words of the block. Each has one word of each of the 8 lanes.

// LOAD_WORDS transposes 16 bytes at offset of each lane's block into four registers.
#define LOAD_WORDS(offset, w0, w1, w2, w3) \
	VMOVDQU     offset(AX)(CX*1), X4;          \
	VMOVDQU     offset(BX)(CX*1), X5;          \
	VMOVDQU     offset(SI)(CX*1), X6;          \
	VMOVDQU     offset(DI)(CX*1), X7;          \
	VINSERTI128 $1, offset(R8)(CX*1), Y4, Y4;  \
	VINSERTI128 $1, offset(R9)(CX*1), Y5, Y5;  \
	VINSERTI128 $1, offset(R10)(CX*1), Y6, Y6; \
	VINSERTI128 $1, offset(R11)(CX*1), Y7, Y7; \
	VPUNPCKLDQ  Y5, Y4, Y8;                    \
	VPUNPCKHDQ  Y5, Y4, Y4;                    \
	VPUNPCKLDQ  Y7, Y6, Y5;                    \
	VPUNPCKHDQ  Y7, Y6, Y6;                    \
	VPUNPCKLQDQ Y5, Y8, w0;                    \
	VPUNPCKHQDQ Y5, Y8, w1;                    \
	VPUNPCKLQDQ Y6, Y4, w2;                    \
	VPUNPCKHQDQ Y6, Y4, w3

// The truth tables of the functions F, G, H and I of RFC 1321, for the operands d, b and c.
#define F $0xb8
#define G $0xca
#define H $0x96
#define I $0x65

// STEP computes a = b + rotate(a + function(b, c, d) + word + sines[index], shift).
#define STEP(function, a, b, c, d, word, index, shift) \
	VPADDD.BCST (4*(index))(DX), word, Y4; \
	VPADDD      Y4, a, a;                  \
	VMOVDQA     d, Y5;                     \
	VPTERNLOGD  function, c, b, Y5;        \
	VPADDD      Y5, a, a;                  \
	VPROLD      $shift, a, a;              \
	VPADDD      b, a, a

#define FOUR_STEPS(function, index, w0, w1, w2, w3, s0, s1, s2, s3) \
	STEP(function, Y0, Y1, Y2, Y3, w0, index, s0);   \
	STEP(function, Y3, Y0, Y1, Y2, w1, index+1, s1); \
	STEP(function, Y2, Y3, Y0, Y1, w2, index+2, s2); \
	STEP(function, Y1, Y2, Y3, Y0, w3, index+3, s3)

// func hashBlocksAVX512(states *[4][8]uint32, blocks *[8]*byte, length int, sines *[64]uint32)
TEXT ·hashBlocksAVX512(SB), NOSPLIT, $0-32
	MOVQ    blocks+8(FP), CX
	MOVQ    0(CX), AX
	MOVQ    8(CX), BX
	MOVQ    16(CX), SI
	MOVQ    24(CX), DI
	MOVQ    32(CX), R8
	MOVQ    40(CX), R9
	MOVQ    48(CX), R10
	MOVQ    56(CX), R11
	MOVQ    states+0(FP), R12
	MOVQ    sines+24(FP), DX
	VMOVDQU 0(R12), Y0
	VMOVDQU 32(R12), Y1
	VMOVDQU 64(R12), Y2
	VMOVDQU 96(R12), Y3
	XORQ    CX, CX

block:
	LOAD_WORDS(0, Y16, Y17, Y18, Y19)
	LOAD_WORDS(16, Y20, Y21, Y22, Y23)
	LOAD_WORDS(32, Y24, Y25, Y26, Y27)
	LOAD_WORDS(48, Y28, Y29, Y30, Y31)
	VMOVDQA Y0, Y9
	VMOVDQA Y1, Y10
	VMOVDQA Y2, Y11
	VMOVDQA Y3, Y12

	FOUR_STEPS(F, 0, Y16, Y17, Y18, Y19, 7, 12, 17, 22)
	FOUR_STEPS(F, 4, Y20, Y21, Y22, Y23, 7, 12, 17, 22)
	FOUR_STEPS(F, 8, Y24, Y25, Y26, Y27, 7, 12, 17, 22)
	FOUR_STEPS(F, 12, Y28, Y29, Y30, Y31, 7, 12, 17, 22)

	FOUR_STEPS(G, 16, Y17, Y22, Y27, Y16, 5, 9, 14, 20)
	FOUR_STEPS(G, 20, Y21, Y26, Y31, Y20, 5, 9, 14, 20)
	FOUR_STEPS(G, 24, Y25, Y30, Y19, Y24, 5, 9, 14, 20)
	FOUR_STEPS(G, 28, Y29, Y18, Y23, Y28, 5, 9, 14, 20)

	FOUR_STEPS(H, 32, Y21, Y24, Y27, Y30, 4, 11, 16, 23)
	FOUR_STEPS(H, 36, Y17, Y20, Y23, Y26, 4, 11, 16, 23)
	FOUR_STEPS(H, 40, Y29, Y16, Y19, Y22, 4, 11, 16, 23)
	FOUR_STEPS(H, 44, Y25, Y28, Y31, Y18, 4, 11, 16, 23)

	FOUR_STEPS(I, 48, Y16, Y23, Y30, Y21, 6, 10, 15, 21)
	FOUR_STEPS(I, 52, Y28, Y19, Y26, Y17, 6, 10, 15, 21)
	FOUR_STEPS(I, 56, Y24, Y31, Y22, Y29, 6, 10, 15, 21)
	FOUR_STEPS(I, 60, Y20, Y27, Y18, Y25, 6, 10, 15, 21)

	VPADDD Y9, Y0, Y0
	VPADDD Y10, Y1, Y1
	VPADDD Y11, Y2, Y2
	VPADDD Y12, Y3, Y3
	ADDQ   $64, CX
	CMPQ   CX, length+16(FP)
	JB     block

	VMOVDQU Y0, 0(R12)
	VMOVDQU Y1, 32(R12)
	VMOVDQU Y2, 64(R12)
	VMOVDQU Y3, 96(R12)
	VZEROUPPER
	RET
