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
}

var (
	roundInput = reg.X0 // SHA256RNDS2 reads it
	temporary  = reg.X13
	swapMask   = reg.X14
)

func twoStreams() []stream {
	return []stream{
		{abef: reg.X1, cdgh: reg.X2, words: [4]reg.Register{reg.X3, reg.X4, reg.X5, reg.X6}},
		{abef: reg.X7, cdgh: reg.X8, words: [4]reg.Register{reg.X9, reg.X10, reg.X11, reg.X12}},
	}
}

// messages2 hashes two padded messages. Each round waits for the one before, so
// a single message would leave the processor's SHA unit idle half the time.
func messages2() {
	b.TEXT("messages2", 0, "func(firstOut, secondOut, first, second *byte, blocks uint64)")
	streams, inputs := twoStreams(), []operand.Mem{pointer("first"), pointer("second")}
	left := b.Load(b.Param("blocks"), b.GP64())
	startStreams(streams)

	b.Label("block")
	for i, s := range streams {
		for j, word := range s.words {
			b.VMOVDQU(inputs[i].Offset(16*j), word)
		}
		b.ADDQ(operand.U8(64), inputs[i].Base)
	}
	compressStreams(streams, func(i, group int) { streams[i].schedule(group) })
	b.DECQ(left)
	b.JNZ(operand.LabelRef("block"))

	streams[0].storeDigest(pointer("firstOut"))
	streams[1].storeDigest(pointer("secondOut"))
	b.RET()
}

// pairs2 hashes messages of a tag byte and two hashes from the table, two at a time. A message's
// second block has only its last byte, so that block's schedule comes from a table of all 256.
func pairs2() {
	b.TEXT("pairs2", 0, "func(hashes *byte, jobs *uint32, twos uint64, tag uint32, schedules *uint32)")
	streams, hashes, jobs, schedules := twoStreams(), pointer("hashes"), pointer("jobs"), pointer("schedules")
	left, tag := b.Load(b.Param("twos"), b.GP64()), reg.X15
	b.VMOVD(b.Load(b.Param("tag"), b.GP32()), tag)
	b.VPSLLDQ(operand.U8(15), tag, tag)

	b.Label("two")
	startStreams(streams)
	var second [2]operand.Mem
	for i, s := range streams {
		l, r := entry(hashes, jobs.Offset(i*pairBytes+4)), entry(hashes, jobs.Offset(i*pairBytes+8))
		for j, half := range []operand.Mem{l, l.Offset(16), r, r.Offset(16)} {
			b.VMOVDQU(half, s.words[j])
		}
		for j := 3; j >= 0; j-- { // move every byte along by one
			b.VPALIGNR(operand.U8(15), append([]reg.Register{tag}, s.words[:]...)[j], s.words[j], s.words[j])
		}
		last := b.GP64()
		b.MOVBQZX(r.Offset(31), last)
		b.SHLQ(operand.U8(8), last)
		b.ADDQ(schedules.Base, last)
		second[i] = operand.Mem{Base: last}
		for line := 0; line < 256; line += 64 {
			b.PREFETCHT0(second[i].Offset(line))
		}
	}
	compressStreams(streams, func(i, group int) { streams[i].schedule(group) })
	compressStreams(streams, func(i, group int) { b.VMOVDQU(second[i].Offset(16*group), roundInput) })
	for i, s := range streams {
		s.storeDigest(entry(hashes, jobs.Offset(i*pairBytes)))
	}
	b.ADDQ(operand.U8(2*pairBytes), jobs.Base)
	b.DECQ(left)
	b.JNZ(operand.LabelRef("two"))
	b.RET()
}

func startStreams(streams []stream) {
	b.VMOVDQU(byteSwap, swapMask)
	b.VPSHUFD(reverseWords, initial, roundInput)
	b.VPSHUFD(reverseWords, initial.Offset(16), temporary)
	for _, s := range streams {
		b.VPUNPCKHQDQ(roundInput, temporary, s.abef)
		b.VPUNPCKLQDQ(roundInput, temporary, s.cdgh)
	}
}

// compressStreams folds a block into each stream. input leaves the words of four rounds, plus their constants, in roundInput.
func compressStreams(streams []stream, input func(stream, group int)) {
	saved := b.AllocLocal(64)
	for i, s := range streams {
		b.VMOVDQU(s.abef, saved.Offset(32*i))
		b.VMOVDQU(s.cdgh, saved.Offset(32*i+16))
	}
	for group := range 16 {
		for i, s := range streams {
			input(i, group)
			b.SHA256RNDS2(roundInput, s.abef, s.cdgh)
			b.VPUNPCKHQDQ(roundInput, roundInput, roundInput)
			b.SHA256RNDS2(roundInput, s.cdgh, s.abef)
		}
	}
	for i, s := range streams {
		b.VPADDD(saved.Offset(32*i), s.abef, s.abef)
		b.VPADDD(saved.Offset(32*i+16), s.cdgh, s.cdgh)
	}
}

const reverseWords = operand.U8(0x1b)

// schedule is an input for the block whose bytes are in words.
func (s stream) schedule(group int) {
	next := s.words[group%4]
	if group < 4 {
		b.VPSHUFB(swapMask, next, next)
	} else {
		last := s.words[(group+3)%4]
		b.SHA256MSG1(s.words[(group+1)%4], next)
		b.VPALIGNR(operand.U8(4), s.words[(group+2)%4], last, temporary)
		b.VPADDD(temporary, next, next)
		b.SHA256MSG2(last, next)
	}
	b.VPADDD(roundConstants.Offset(16*group), next, roundInput)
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

// lastBlockSchedule writes one entry of pairs2's table, given the block.
func lastBlockSchedule() {
	b.TEXT("schedule", 0, "func(out *uint32, block *byte)")
	s, out, in := twoStreams()[0], pointer("out"), pointer("block")
	b.VMOVDQU(byteSwap, swapMask)
	for j, word := range s.words {
		b.VMOVDQU(in.Offset(16*j), word)
	}
	for group := range 16 {
		s.schedule(group)
		b.VMOVDQU(roundInput, out.Offset(16*group))
	}
	b.RET()
}
