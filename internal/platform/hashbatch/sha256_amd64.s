#include "textflag.h"
#include "lanes_amd64.h"

// byteOrder reverses the bytes of each word.
DATA byteOrder<>+0(SB)/8, $0x0405060700010203
DATA byteOrder<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL byteOrder<>(SB), RODATA|NOPTR, $16

// The kernel with eight lanes. Y0 to Y7 hold the state, and Y16 to Y31 the latest 16 words of the schedule. Each has one word of each lane.

#define LOAD_WORDS(offset, w0, w1, w2, w3) \
	TRANSPOSE_WORDS(offset); \
	VPSHUFB   Y13, Y8, Y8;   \
	VPSHUFB   Y13, Y9, Y9;   \
	VPSHUFB   Y13, Y10, Y10; \
	VPSHUFB   Y13, Y11, Y11; \
	VMOVDQA32 Y8, w0;        \
	VMOVDQA32 Y9, w1;        \
	VMOVDQA32 Y10, w2;       \
	VMOVDQA32 Y11, w3

// ADD_SIGMA adds one of the four sigma functions of FIPS 180-4 to sum. LAST is a rotation or a shift.
#define ADD_SIGMA(x, first, second, LAST, third, sum) \
	VPRORD     $first, x, Y8;      \
	VPRORD     $second, x, Y9;     \
	LAST       $third, x, Y10;     \
	VPTERNLOGD $0x96, Y10, Y9, Y8; \
	VPADDD     Y8, sum, sum

// ADD_LOGIC adds the function of x, y and z with the given truth table to sum.
#define ADD_LOGIC(table, x, y, z, sum) \
	VMOVDQA    x, Y11;           \
	VPTERNLOGD table, z, y, Y11; \
	VPADDD     Y11, sum, sum

#define ROUND(a, b, c, d, e, f, g, h, word, index) \
	VPADDD.BCST (4*index)(R13), word, Y12; \
	VPADDD      Y12, h, h;                 \
	ADD_LOGIC($0xca, e, f, g, h);          \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, h);    \
	VPADDD      h, d, d;                   \
	ADD_LOGIC($0xe8, a, b, c, h);          \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, h)

#define KEEP_WORD(w0, w1, w9, w14)

#define EXTEND_SCHEDULE(w0, w1, w9, w14) \
	VPADDD w9, w0, w0;                   \
	ADD_SIGMA(w1, 7, 18, VPSRLD, 3, w0); \
	ADD_SIGMA(w14, 17, 19, VPSRLD, 10, w0)

#define SIXTEEN_ROUNDS(PREPARE) \
	PREPARE(Y16, Y17, Y25, Y30); ROUND(Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y16, 0); \
	PREPARE(Y17, Y18, Y26, Y31); ROUND(Y7, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y17, 1); \
	PREPARE(Y18, Y19, Y27, Y16); ROUND(Y6, Y7, Y0, Y1, Y2, Y3, Y4, Y5, Y18, 2); \
	PREPARE(Y19, Y20, Y28, Y17); ROUND(Y5, Y6, Y7, Y0, Y1, Y2, Y3, Y4, Y19, 3); \
	PREPARE(Y20, Y21, Y29, Y18); ROUND(Y4, Y5, Y6, Y7, Y0, Y1, Y2, Y3, Y20, 4); \
	PREPARE(Y21, Y22, Y30, Y19); ROUND(Y3, Y4, Y5, Y6, Y7, Y0, Y1, Y2, Y21, 5); \
	PREPARE(Y22, Y23, Y31, Y20); ROUND(Y2, Y3, Y4, Y5, Y6, Y7, Y0, Y1, Y22, 6); \
	PREPARE(Y23, Y24, Y16, Y21); ROUND(Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y0, Y23, 7); \
	PREPARE(Y24, Y25, Y17, Y22); ROUND(Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y24, 8); \
	PREPARE(Y25, Y26, Y18, Y23); ROUND(Y7, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y25, 9); \
	PREPARE(Y26, Y27, Y19, Y24); ROUND(Y6, Y7, Y0, Y1, Y2, Y3, Y4, Y5, Y26, 10); \
	PREPARE(Y27, Y28, Y20, Y25); ROUND(Y5, Y6, Y7, Y0, Y1, Y2, Y3, Y4, Y27, 11); \
	PREPARE(Y28, Y29, Y21, Y26); ROUND(Y4, Y5, Y6, Y7, Y0, Y1, Y2, Y3, Y28, 12); \
	PREPARE(Y29, Y30, Y22, Y27); ROUND(Y3, Y4, Y5, Y6, Y7, Y0, Y1, Y2, Y29, 13); \
	PREPARE(Y30, Y31, Y23, Y28); ROUND(Y2, Y3, Y4, Y5, Y6, Y7, Y0, Y1, Y30, 14); \
	PREPARE(Y31, Y16, Y24, Y29); ROUND(Y1, Y2, Y3, Y4, Y5, Y6, Y7, Y0, Y31, 15)

#define ADD_STATE(word, register) VPADDD (32*word)(R12), register, register; VMOVDQU register, (32*word)(R12)

// func hashSHA256AVX512(states *[8][8]uint32, blocks *[8]*byte, length int, constants *[64]uint32)
TEXT ·hashSHA256AVX512(SB), NOSPLIT, $0-32
	MOVQ states+0(FP), R12
	MOVQ blocks+8(FP), CX
	LOAD_LANES
	VBROADCASTI128 byteOrder<>(SB), Y13
	VMOVDQU 0(R12), Y0
	VMOVDQU 32(R12), Y1
	VMOVDQU 64(R12), Y2
	VMOVDQU 96(R12), Y3
	VMOVDQU 128(R12), Y4
	VMOVDQU 160(R12), Y5
	VMOVDQU 192(R12), Y6
	VMOVDQU 224(R12), Y7

block:
	LOAD_WORDS(0, Y16, Y17, Y18, Y19)
	LOAD_WORDS(16, Y20, Y21, Y22, Y23)
	LOAD_WORDS(32, Y24, Y25, Y26, Y27)
	LOAD_WORDS(48, Y28, Y29, Y30, Y31)
	MOVQ constants+24(FP), R13
	LEAQ 192(R13), DX
	SIXTEEN_ROUNDS(KEEP_WORD)

rounds:
	ADDQ $64, R13
	SIXTEEN_ROUNDS(EXTEND_SCHEDULE)
	CMPQ R13, DX
	JB   rounds

	ADD_STATE(0, Y0)
	ADD_STATE(1, Y1)
	ADD_STATE(2, Y2)
	ADD_STATE(3, Y3)
	ADD_STATE(4, Y4)
	ADD_STATE(5, Y5)
	ADD_STATE(6, Y6)
	ADD_STATE(7, Y7)
	ADDQ $64, CX
	CMPQ CX, length+16(FP)
	JB   block
	VZEROUPPER
	RET

// The kernel with two lanes of SHA instructions. Lane 0 has its state in X1 and X2, and its schedule in X3 to X6. Lane 1 has X7, X8 and X9 to X12.

// GATHER_WORDS fills register with four words of lane, from the lowest element up. SCATTER_WORDS is the reverse.
#define GATHER_WORDS(lane, w0, w1, w2, w3, register) \
	VMOVD   (32*w0+4*lane)(R12), register;               \
	VPINSRD $1, (32*w1+4*lane)(R12), register, register; \
	VPINSRD $2, (32*w2+4*lane)(R12), register, register; \
	VPINSRD $3, (32*w3+4*lane)(R12), register, register

#define SCATTER_WORDS(lane, w0, w1, w2, w3, register) \
	VMOVD   register, (32*w0+4*lane)(R12);     \
	VPEXTRD $1, register, (32*w1+4*lane)(R12); \
	VPEXTRD $2, register, (32*w2+4*lane)(R12); \
	VPEXTRD $3, register, (32*w3+4*lane)(R12)

#define LOAD_QUARTER(pointer, group, m0, m1, m2, m3) VMOVDQU (16*group)(pointer)(CX*1), m0; VPSHUFB X14, m0, m0

#define EXTEND_QUARTER(pointer, group, m0, m1, m2, m3) \
	SHA256MSG1 m1, m0;          \
	VPALIGNR   $4, m2, m3, X13; \
	VPADDD     X13, m0, m0;     \
	SHA256MSG2 m3, m0

#define FOUR_ROUNDS(group, words, abef, cdgh) \
	VPADDD      (16*group)(DX), words, X0; \
	SHA256RNDS2 X0, abef, cdgh;            \
	VPSHUFD     $0x0e, X0, X0;             \
	SHA256RNDS2 X0, cdgh, abef

#define BOTH_LANES(PREPARE, group, m0, m1, m2, m3, n0, n1, n2, n3) \
	PREPARE(SI, group, m0, m1, m2, m3); \
	PREPARE(DI, group, n0, n1, n2, n3); \
	FOUR_ROUNDS(group, m0, X1, X2);     \
	FOUR_ROUNDS(group, n0, X7, X8)

#define SIXTEEN_PAIRED_ROUNDS(PREPARE, g0, g1, g2, g3) \
	BOTH_LANES(PREPARE, g0, X3, X4, X5, X6, X9, X10, X11, X12); \
	BOTH_LANES(PREPARE, g1, X4, X5, X6, X3, X10, X11, X12, X9); \
	BOTH_LANES(PREPARE, g2, X5, X6, X3, X4, X11, X12, X9, X10); \
	BOTH_LANES(PREPARE, g3, X6, X3, X4, X5, X12, X9, X10, X11)

// func hashSHA256Pair(states *[8][8]uint32, blocks *[8]*byte, length int, constants *[64]uint32)
TEXT ·hashSHA256Pair(SB), NOSPLIT, $64-32
	MOVQ    states+0(FP), R12
	MOVQ    blocks+8(FP), CX
	MOVQ    constants+24(FP), DX
	MOVQ    0(CX), SI
	MOVQ    8(CX), DI
	XORQ    CX, CX
	VMOVDQU byteOrder<>(SB), X14
	GATHER_WORDS(0, 5, 4, 1, 0, X1)
	GATHER_WORDS(0, 7, 6, 3, 2, X2)
	GATHER_WORDS(1, 5, 4, 1, 0, X7)
	GATHER_WORDS(1, 7, 6, 3, 2, X8)

block:
	VMOVDQU X1, 0(SP)
	VMOVDQU X2, 16(SP)
	VMOVDQU X7, 32(SP)
	VMOVDQU X8, 48(SP)
	SIXTEEN_PAIRED_ROUNDS(LOAD_QUARTER, 0, 1, 2, 3)
	SIXTEEN_PAIRED_ROUNDS(EXTEND_QUARTER, 4, 5, 6, 7)
	SIXTEEN_PAIRED_ROUNDS(EXTEND_QUARTER, 8, 9, 10, 11)
	SIXTEEN_PAIRED_ROUNDS(EXTEND_QUARTER, 12, 13, 14, 15)
	VPADDD  0(SP), X1, X1
	VPADDD  16(SP), X2, X2
	VPADDD  32(SP), X7, X7
	VPADDD  48(SP), X8, X8
	ADDQ    $64, CX
	CMPQ    CX, length+16(FP)
	JB      block

	SCATTER_WORDS(0, 5, 4, 1, 0, X1)
	SCATTER_WORDS(0, 7, 6, 3, 2, X2)
	SCATTER_WORDS(1, 5, 4, 1, 0, X7)
	SCATTER_WORDS(1, 7, 6, 3, 2, X8)
	RET
