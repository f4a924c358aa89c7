package main

import (
	b "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// stream is one message in the SHA extensions' registers. They keep the state's
// eight words as A, B, E, F and C, D, G, H, with the first named word highest.
// The registers are named here, since avo would also hand out those of AVX-512.
type stream struct {
	abef, cdgh reg.Register
	words      [4]reg.Register // the last sixteen of the schedule
	input      operand.Mem
}

var (
	roundInput = reg.X0 // SHA256RNDS2 reads it
	temporary  = reg.X13
	swapMask   = reg.X14
)

// messages2 hashes two padded messages. Each round waits for the one before, so
// a single message would leave the processor's SHA unit idle half the time.
func messages2() {
	b.TEXT("messages2", 0, "func(firstOut, secondOut, first, second *byte, blocks uint64)")
	streams := []stream{
		{reg.X1, reg.X2, [4]reg.Register{reg.X3, reg.X4, reg.X5, reg.X6}, pointer("first")},
		{reg.X7, reg.X8, [4]reg.Register{reg.X9, reg.X10, reg.X11, reg.X12}, pointer("second")},
	}
	left, saved := b.Load(b.Param("blocks"), b.GP64()), b.AllocLocal(64)
	b.VMOVDQU(byteSwap, swapMask)
	b.VPSHUFD(reverseWords, initial, roundInput)
	b.VPSHUFD(reverseWords, initial.Offset(16), temporary)
	for _, s := range streams {
		b.VPUNPCKHQDQ(roundInput, temporary, s.abef)
		b.VPUNPCKLQDQ(roundInput, temporary, s.cdgh)
	}

	b.Label("block")
	for i, s := range streams {
		b.VMOVDQU(s.abef, saved.Offset(32*i))
		b.VMOVDQU(s.cdgh, saved.Offset(32*i+16))
	}
	for group := range 16 {
		for _, s := range streams {
			s.fourRounds(group)
		}
	}
	for i, s := range streams {
		b.VPADDD(saved.Offset(32*i), s.abef, s.abef)
		b.VPADDD(saved.Offset(32*i+16), s.cdgh, s.cdgh)
		b.ADDQ(operand.U8(64), s.input.Base)
	}
	b.DECQ(left)
	b.JNZ(operand.LabelRef("block"))

	streams[0].storeDigest(pointer("firstOut"))
	streams[1].storeDigest(pointer("secondOut"))
	b.RET()
}

const reverseWords = operand.U8(0x1b)

func (s stream) fourRounds(group int) {
	next := s.words[group%4]
	if group < 4 {
		b.VMOVDQU(s.input.Offset(16*group), next)
		b.VPSHUFB(swapMask, next, next)
	} else {
		last := s.words[(group+3)%4]
		b.SHA256MSG1(s.words[(group+1)%4], next)
		b.VPALIGNR(operand.U8(4), s.words[(group+2)%4], last, temporary)
		b.VPADDD(temporary, next, next)
		b.SHA256MSG2(last, next)
	}
	b.VPADDD(roundConstants.Offset(16*group), next, roundInput)
	b.SHA256RNDS2(roundInput, s.abef, s.cdgh)
	b.VPUNPCKHQDQ(roundInput, roundInput, roundInput)
	b.SHA256RNDS2(roundInput, s.cdgh, s.abef)
}

func (s stream) storeDigest(out operand.Mem) {
	for half, unpack := range []func(...operand.Op){b.VPUNPCKHQDQ, b.VPUNPCKLQDQ} {
		unpack(s.abef, s.cdgh, temporary)
		b.VPSHUFD(reverseWords, temporary, temporary)
		b.VPSHUFB(swapMask, temporary, temporary)
		b.VMOVDQU(temporary, out.Offset(16*half))
	}
}

// hasSHA reads the bit that golang.org/x/sys/cpu does not report.
func hasSHA() {
	b.TEXT("hasSHA", 0, "func() bool")
	b.MOVL(operand.U32(7), reg.EAX)
	b.MOVL(operand.U32(0), reg.ECX)
	b.CPUID()
	b.SHRL(operand.U8(29), reg.EBX)
	b.ANDL(operand.U8(1), reg.EBX)
	b.Store(reg.BL, b.ReturnIndex(0))
	b.RET()
}
