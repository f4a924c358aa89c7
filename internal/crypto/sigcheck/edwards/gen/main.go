// Command gen writes the assembly of packages edwards, p256 and x25519; run "go generate"
// there. It is a module of its own so that Keelstone does not depend on avo.
//
// Every field element carries an upper bound on its limbs through the
// generator, which panics if a sum could overflow 64 bits, a difference could
// go negative, or a limb that is multiplied or stored could be too wide.
package main

import (
	"flag"
	"fmt"
	"log"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
	"github.com/mmcloughlin/avo/x86"
)

func main() {
	curve := flag.String("curve", "ed25519", "whose kernels to write: ed25519, ed25519-avx2, ed25519-fma, p256 or x25519")
	flag.Parse()

	ConstraintExpr("!purego")
	switch *curve {
	case "ed25519":
		curveKernels(ifma{})
		sumKernels(ifma{})
		kernel("squarePairIFMA", pairOperation, ifma{}.squarePair)
		laneKernels()
		sha512Kernel()
	case "ed25519-avx2":
		curveKernels(new(avx2))
		sumKernels(new(avx2))
		new(avx2).sha512()
	case "ed25519-fma":
		v := new(fma)
		curveKernels(v)
		v.kernel("squarePair", pairOperation, v.squarePair)
	case "p256":
		p256FieldKernels()
		p256PointKernels()
	case "x25519":
		x25519Kernels(ifma{})
		x25519Kernels(new(avx2))
	default:
		log.Fatalf("no kernels for the curve %q", *curve)
	}
	Generate()
}

const vectorSize = 64

// kernel emits one function. It clears the upper halves of the vector registers
// on return, because compiled Go uses SSE.
func kernel(name, signature string, body func()) {
	TEXT(name, 0, "func"+signature)
	body()
	VZEROUPPER()
	RET()
}

// pointer loads a pointer parameter.
func pointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }

// scratch reserves stack space, aligned to a cache line.
func scratch(size int) Mem {
	base := GP64()
	LEAQ(AllocLocal(size+vectorSize).Offset(vectorSize-1), base)
	ANDQ(I8(-vectorSize), base)
	return Mem{Base: base}
}

// repeat runs body as many times as the parameter says, which is at least once.
func repeat(parameter string, body func()) {
	left := Load(Param(parameter), GP64())
	Label("loop")
	body()
	DECQ(left)
	JNZ(LabelRef("loop"))
}

var constants = map[uint64]Mem{}

// constant returns the address of a read-only word.
func constant(v uint64) Mem {
	if _, ok := constants[v]; !ok {
		constants[v] = ConstData(fmt.Sprintf("word%x", v), U64(v))
	}
	return constants[v]
}

// broadcast returns a register with v in every lane.
func broadcast(v uint64) VecVirtual {
	r := ZMM()
	VPBROADCASTQ(constant(v), r)
	return r
}

// laneMask returns a mask register holding bits.
func laneMask(bits uint64) OpmaskVirtual {
	k := K()
	KMOVQ(constant(bits), k)
	return k
}

// apply returns a new register holding the result of a two-source instruction.
func apply(instruction func(...Op), a, b Op) VecVirtual {
	r := ZMM()
	instruction(a, b, r)
	return r
}

// setZero clears r. avo must be told that this does not read r, or it would keep
// the register reserved from the start of the function.
func setZero(r VecVirtual) {
	instruction, err := x86.VPXORQ(r, r, r)
	if err != nil {
		panic(err)
	}
	instruction.CancellingInputs = true
	Instruction(instruction)
}

func loadVector(m Mem) VecVirtual {
	r := ZMM()
	VMOVDQU64(m, r)
	return r
}

// transpose loads 64 bytes from each row: word i of row j becomes lane j of
// vector i. The first of its three steps is folded into the loads.
func transpose(rows [8]Mem) (columns [8]VecVirtual) {
	for half := range 2 {
		// Each of these holds four words of two rows, two rows apart.
		var two [4]VecVirtual
		for i, j := range []int{0, 1, 4, 5} {
			two[i] = ZMM()
			VBROADCASTI64X4(rows[j].Offset(32*half), two[i])
			VINSERTI64X4(U8(1), rows[j+2].Offset(32*half), two[i], two[i])
		}
		for odd, unpack := range []func(...Op){VPUNPCKLQDQ, VPUNPCKHQDQ} {
			first, last := apply(unpack, two[1], two[0]), apply(unpack, two[3], two[2])
			for i, order := range []U8{0x88, 0xdd} {
				c := ZMM()
				VSHUFI64X2(order, last, first, c)
				columns[4*half+2*i+odd] = c
			}
		}
	}
	return columns
}
