#include "lanes_amd64.h"

// Y0 to Y3 hold the state, and R13 points to the 16 words of the block. Each of these vectors has one word of each of the 8 lanes.

#define LOAD_WORDS(offset) \
	TRANSPOSE_WORDS(offset);         \
	VMOVDQA Y8, (8*offset)(R13);     \
	VMOVDQA Y9, (8*offset+32)(R13);  \
	VMOVDQA Y10, (8*offset+64)(R13); \
	VMOVDQA Y11, (8*offset+96)(R13)

// A step computes a = b + rotate(a + function(b, c, d) + word + sines[index], shift). Only the operations on b wait for the previous step.
#define ADD_INPUT(a, word, index) \
	VPBROADCASTD (4*(index))(DX), Y4;      \
	VPADDD       (32*word)(R13), Y4, Y4; \
	VPADDD       Y4, a, a

// The steps for AVX-512. table is the truth table of a function of RFC 1321, for the operands d, b and c.
#define TERNARY_STEP(table, a, b, c, d, shift) \
	VMOVDQA    d, Y5;           \
	VPTERNLOGD table, c, b, Y5; \
	VPADDD     Y5, a, a;        \
	VPROLD     $shift, a, a;    \
	VPADDD     b, a, a

#define F_AVX512(a, b, c, d, shift) TERNARY_STEP($0xb8, a, b, c, d, shift)
#define G_AVX512(a, b, c, d, shift) TERNARY_STEP($0xca, a, b, c, d, shift)
#define H_AVX512(a, b, c, d, shift) TERNARY_STEP($0x96, a, b, c, d, shift)
#define I_AVX512(a, b, c, d, shift) TERNARY_STEP($0x65, a, b, c, d, shift)

// The steps for AVX2. Y5 takes the function's value, and Y13 has every bit set.
#define FINISH_STEP(a, b, shift) \
	VPADDD Y5, a, a;            \
	VPSLLD $shift, a, Y5;       \
	VPSRLD $(32-shift), a, a; \
	VPOR   Y5, a, a;            \
	VPADDD b, a, a

#define F_AVX2(a, b, c, d, shift) VPXOR c, d, Y5; VPAND b, Y5, Y5; VPXOR d, Y5, Y5; FINISH_STEP(a, b, shift)
#define G_AVX2(a, b, c, d, shift) VPANDN c, d, Y5; VPADDD Y5, a, a; VPAND b, d, Y5; FINISH_STEP(a, b, shift)
#define H_AVX2(a, b, c, d, shift) VPXOR c, d, Y5; VPXOR b, Y5, Y5; FINISH_STEP(a, b, shift)
#define I_AVX2(a, b, c, d, shift) VPXOR Y13, d, Y5; VPOR b, Y5, Y5; VPXOR c, Y5, Y5; FINISH_STEP(a, b, shift)

#define FOUR_STEPS(STEP, index, w0, w1, w2, w3, s0, s1, s2, s3) \
	ADD_INPUT(Y0, w0, index); STEP(Y0, Y1, Y2, Y3, s0);   \
	ADD_INPUT(Y3, w1, index+1); STEP(Y3, Y0, Y1, Y2, s1); \
	ADD_INPUT(Y2, w2, index+2); STEP(Y2, Y3, Y0, Y1, s2); \
	ADD_INPUT(Y1, w3, index+3); STEP(Y1, Y2, Y3, Y0, s3)

#define ALL_STEPS(F, G, H, I) \
	FOUR_STEPS(F, 0, 0, 1, 2, 3, 7, 12, 17, 22); \
	FOUR_STEPS(F, 4, 4, 5, 6, 7, 7, 12, 17, 22); \
	FOUR_STEPS(F, 8, 8, 9, 10, 11, 7, 12, 17, 22); \
	FOUR_STEPS(F, 12, 12, 13, 14, 15, 7, 12, 17, 22); \
	FOUR_STEPS(G, 16, 1, 6, 11, 0, 5, 9, 14, 20); \
	FOUR_STEPS(G, 20, 5, 10, 15, 4, 5, 9, 14, 20); \
	FOUR_STEPS(G, 24, 9, 14, 3, 8, 5, 9, 14, 20); \
	FOUR_STEPS(G, 28, 13, 2, 7, 12, 5, 9, 14, 20); \
	FOUR_STEPS(H, 32, 5, 8, 11, 14, 4, 11, 16, 23); \
	FOUR_STEPS(H, 36, 1, 4, 7, 10, 4, 11, 16, 23); \
	FOUR_STEPS(H, 40, 13, 0, 3, 6, 4, 11, 16, 23); \
	FOUR_STEPS(H, 44, 9, 12, 15, 2, 4, 11, 16, 23); \
	FOUR_STEPS(I, 48, 0, 7, 14, 5, 6, 10, 15, 21); \
	FOUR_STEPS(I, 52, 12, 3, 10, 1, 6, 10, 15, 21); \
	FOUR_STEPS(I, 56, 8, 15, 6, 13, 6, 10, 15, 21); \
	FOUR_STEPS(I, 60, 4, 11, 2, 9, 6, 10, 15, 21)

// LOAD_STATE takes the argument blocks in CX, and states in R12.
#define LOAD_STATE \
	LOAD_LANES;          \
	VMOVDQU 0(R12), Y0;  \
	VMOVDQU 32(R12), Y1; \
	VMOVDQU 64(R12), Y2; \
	VMOVDQU 96(R12), Y3; \
	LEAQ    31(SP), R13; \
	ANDQ    $~31, R13

#define HASH_BLOCK(F, G, H, I) \
	LOAD_WORDS(0);         \
	LOAD_WORDS(16);        \
	LOAD_WORDS(32);        \
	LOAD_WORDS(48);        \
	VMOVDQA Y0, Y9;        \
	VMOVDQA Y1, Y10;       \
	VMOVDQA Y2, Y11;       \
	VMOVDQA Y3, Y12;       \
	ALL_STEPS(F, G, H, I); \
	VPADDD  Y9, Y0, Y0;    \
	VPADDD  Y10, Y1, Y1;   \
	VPADDD  Y11, Y2, Y2;   \
	VPADDD  Y12, Y3, Y3;   \
	ADDQ    $64, CX

#define STORE_STATE \
	VMOVDQU Y0, 0(R12);  \
	VMOVDQU Y1, 32(R12); \
	VMOVDQU Y2, 64(R12); \
	VMOVDQU Y3, 96(R12); \
	VZEROUPPER

// func hashMD5AVX512(states *[8][8]uint32, blocks *[8]*byte, length int, sines *[64]uint32)
TEXT ·hashMD5AVX512(SB), 0, $544-32
	MOVQ states+0(FP), R12
	MOVQ blocks+8(FP), CX
	MOVQ sines+24(FP), DX
	LOAD_STATE

block:
	HASH_BLOCK(F_AVX512, G_AVX512, H_AVX512, I_AVX512)
	CMPQ CX, length+16(FP)
	JB   block
	STORE_STATE
	RET

// func hashMD5AVX2(states *[8][8]uint32, blocks *[8]*byte, length int, sines *[64]uint32)
TEXT ·hashMD5AVX2(SB), 0, $544-32
	MOVQ states+0(FP), R12
	MOVQ blocks+8(FP), CX
	MOVQ sines+24(FP), DX
	LOAD_STATE
	VPCMPEQD Y13, Y13, Y13

block:
	HASH_BLOCK(F_AVX2, G_AVX2, H_AVX2, I_AVX2)
	CMPQ CX, length+16(FP)
	JB   block
	STORE_STATE
	RET
