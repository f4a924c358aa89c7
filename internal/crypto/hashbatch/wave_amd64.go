//go:build !purego

package hashbatch

import (
	"slices"

	"golang.org/x/sys/cpu"

	"keelstone.example/keelstone/proof"
)

//go:generate go run -C gen . -out ../kernels_amd64.s -pkg hashbatch

const (
	lanes = 16

	// minLanes is the fewest messages for which sixteen lanes are quicker than two.
	minLanes = 7

	// spare takes the results of lanes that have no work.
	spare Ref = 1
)

var vectored = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

//go:noescape
func pairs16(hashes *proof.Hash, jobs *[lanes]pair, tag uint32)

//go:noescape
func messages16(hashes *proof.Hash, outs *[lanes]Ref, padded *byte, blocks uint64)

func hashPairs(hashes []proof.Hash, tag byte, wave []pair) {
	for ; vectored && len(wave) >= lanes; wave = wave[lanes:] {
		pairs16(&hashes[0], (*[lanes]pair)(wave), uint32(tag))
	}
	if !vectored || len(wave) < minLanes {
		hashPairsNarrow(hashes, tag, wave)
		return
	}
	var last [lanes]pair
	for i := copy(last[:], wave); i < lanes; i++ {
		last[i].out = spare
	}
	pairs16(&hashes[0], &last, uint32(tag))
}

func hashMessages(hashes []proof.Hash, m *messages, blocks int) {
	size := lanes * blocks * blockSize
	if vectored && len(m.outs) >= minLanes { // idle lanes read past the last message
		m.padded = slices.Grow(m.padded, size)
	}
	padded, outs := m.padded, m.outs
	for ; vectored && len(outs) >= lanes; padded, outs = padded[size:], outs[lanes:] {
		messages16(&hashes[0], (*[lanes]Ref)(outs), &padded[0], uint64(blocks))
	}
	if !vectored || len(outs) < minLanes {
		hashMessagesNarrow(hashes, padded, outs, blocks)
		return
	}
	var last [lanes]Ref
	for i := copy(last[:], outs); i < lanes; i++ {
		last[i] = spare
	}
	messages16(&hashes[0], &last, &padded[:size][0], uint64(blocks))
}
