// Macros for the kernels with eight lanes.

// LOAD_LANES takes the argument blocks in CX, which then counts the bytes of each lane.
#define LOAD_LANES \
	MOVQ 0(CX), AX;   \
	MOVQ 8(CX), BX;   \
	MOVQ 16(CX), SI;  \
	MOVQ 24(CX), DI;  \
	MOVQ 32(CX), R8;  \
	MOVQ 40(CX), R9;  \
	MOVQ 48(CX), R10; \
	MOVQ 56(CX), R11; \
	XORQ CX, CX

// TRANSPOSE_WORDS loads the four words at offset of each lane's block. Y8, Y9, Y10 and Y11 each get one of them for all lanes. It also uses Y12.
#define TRANSPOSE_WORDS(offset) \
	VMOVDQU     offset(AX)(CX*1), X9;            \
	VMOVDQU     offset(BX)(CX*1), X10;           \
	VMOVDQU     offset(SI)(CX*1), X11;           \
	VMOVDQU     offset(DI)(CX*1), X8;            \
	VINSERTI128 $1, offset(R8)(CX*1), Y9, Y9;    \
	VINSERTI128 $1, offset(R9)(CX*1), Y10, Y10;  \
	VINSERTI128 $1, offset(R10)(CX*1), Y11, Y11; \
	VINSERTI128 $1, offset(R11)(CX*1), Y8, Y8;   \
	VPUNPCKHDQ  Y10, Y9, Y12;                    \
	VPUNPCKLDQ  Y10, Y9, Y9;                     \
	VPUNPCKLDQ  Y8, Y11, Y10;                    \
	VPUNPCKHDQ  Y8, Y11, Y11;                    \
	VPUNPCKLQDQ Y10, Y9, Y8;                     \
	VPUNPCKHQDQ Y10, Y9, Y9;                     \
	VPUNPCKLQDQ Y11, Y12, Y10;                   \
	VPUNPCKHQDQ Y11, Y12, Y11
