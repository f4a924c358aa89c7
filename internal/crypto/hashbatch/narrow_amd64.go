//go:build !purego

package hashbatch

import (
	"encoding/binary"
	"sync"

	"golang.org/x/sys/cpu"

	"keelstone.example/keelstone/proof"
)

// Without AVX-512, and for a few messages, the SHA extensions hash two at a time.

// extended asks only a processor with AVX2, since an older one may not know the question.
var extended = cpu.X86.HasAVX2 && hasSHA()

func hasSHA() bool

// messages2 may be given the same message and output twice.
//
//go:noescape
func messages2(firstOut, secondOut *proof.Hash, first, second *byte, blocks uint64)

//go:noescape
func pairs2(hashes *proof.Hash, jobs *pair, twos uint64, tag uint32, schedules *[256][64]uint32)

// schedule writes the words of a block's 64 rounds, with their constants added.
//
//go:noescape
func schedule(out *[64]uint32, block *[blockSize]byte)

// lastBlocks has the schedule of a pair's second block, by the one byte of the pair that is in it.
var lastBlocks = sync.OnceValue(func() *[256][64]uint32 {
	schedules, block := new([256][64]uint32), [blockSize]byte{1: 0x80}
	binary.BigEndian.PutUint64(block[blockSize-8:], 8*(1+2*proof.HashSize))
	for last := range schedules {
		block[0] = byte(last)
		schedule(&schedules[last], &block)
	}
	return schedules
})

// maxPairsAtOnce keeps a call short, as nothing can interrupt it.
const maxPairsAtOnce = 256

func hashPairsNarrow(hashes []proof.Hash, tag byte, wave []pair) {
	if !extended {
		hashPairsPortable(hashes, tag, wave)
		return
	}
	for len(wave) >= 2 {
		twos := min(len(wave), maxPairsAtOnce) / 2
		pairs2(&hashes[0], &wave[0], uint64(twos), uint32(tag), lastBlocks())
		wave = wave[2*twos:]
	}
	if len(wave) == 1 {
		twice := [2]pair{wave[0], wave[0]}
		pairs2(&hashes[0], &twice[0], 1, uint32(tag), lastBlocks())
	}
}

func hashMessagesNarrow(hashes []proof.Hash, padded []byte, outs []Ref, blocks int) {
	if !extended {
		hashMessagesPortable(hashes, padded, outs, blocks)
		return
	}
	size := blocks * blockSize
	for i := 0; i < len(outs); i += 2 {
		j := min(i+1, len(outs)-1)
		messages2(&hashes[outs[i]], &hashes[outs[j]], &padded[i*size], &padded[j*size], uint64(blocks))
	}
}
