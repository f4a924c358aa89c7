//go:build !purego

package hashbatch

import (
	"encoding/binary"
	"slices"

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

func hashPairsNarrow(hashes []proof.Hash, tag byte, wave []pair) {
	if !extended || len(wave) == 0 {
		hashPairsPortable(hashes, tag, wave)
		return
	}
	// Several are laid out before any is hashed, so that their loads overlap.
	const length, blocks = 1 + 2*proof.HashSize, 2
	var padded [8][blocks * blockSize]byte
	for i := range min(len(padded), len(wave)) {
		m := &padded[i]
		m[0], m[length] = tag, 0x80
		binary.BigEndian.PutUint64(m[len(m)-8:], 8*length)
	}
	for jobs := range slices.Chunk(wave, len(padded)) {
		for i, job := range jobs {
			*(*proof.Hash)(padded[i][1:]) = hashes[job.left]
			*(*proof.Hash)(padded[i][1+proof.HashSize:]) = hashes[job.right]
		}
		for i := 0; i < len(jobs); i += 2 {
			j := min(i+1, len(jobs)-1)
			messages2(&hashes[jobs[i].out], &hashes[jobs[j].out], &padded[i][0], &padded[j][0], blocks)
		}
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
