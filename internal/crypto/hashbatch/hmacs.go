package hashbatch

import (
	"encoding/binary"
	"sync"

	"keelstone.example/keelstone/proof"
)

// The pads of RFC 2104.
const innerPad, outerPad = 0x3636363636363636, 0x5c5c5c5c5c5c5c5c

// macWave is the space for leafWave HMACs.
type macWave struct {
	messages
	hashes [firstFree + leafWave]proof.Hash
}

var macWaves = sync.Pool{New: func() any { return new(macWave) }}

// HMACs sets macs[i] to the HMAC-SHA256, under keys[i], of the size bytes that write puts in message.
// The keys, or what write reads at i, may be in macs. Its time depends on neither.
func HMACs(macs, keys []proof.Hash, size int, write func(i int, message []byte)) {
	w := macWaves.Get().(*macWave)
	defer macWaves.Put(w)
	for first := 0; first < len(keys); first += leafWave {
		group := keys[first:min(first+leafWave, len(keys))]
		w.hashKeyed(group, innerPad, size, func(i int, message []byte) { write(first+i, message) })
		w.hashKeyed(group, outerPad, proof.HashSize, func(i int, message []byte) { *(*proof.Hash)(message) = w.hashes[firstFree+Ref(i)] })
		copy(macs[first:][:len(group)], w.hashes[firstFree:])
	}
}

// hashKeyed hashes each message behind a block that holds its padded key.
func (w *macWave) hashKeyed(keys []proof.Hash, pad uint64, size int, write func(i int, message []byte)) {
	blocks := 1 + (size+minPadding+blockSize-1)/blockSize
	w.reset()
	for i := range keys {
		m := w.add(firstFree+Ref(i), blockSize+size, blocks)
		for at := 0; at < proof.HashSize; at += 8 {
			binary.LittleEndian.PutUint64(m[at:], binary.LittleEndian.Uint64(keys[i][at:])^pad)
			binary.LittleEndian.PutUint64(m[proof.HashSize+at:], pad)
		}
		write(i, m[blockSize:][:size])
	}
	hashMessages(w.hashes[:], &w.messages, blocks)
}
