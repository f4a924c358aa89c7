package hashbatch

import (
	"sync"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

const (
	stateIDMessage = 1 + proof.OwnerSize + proof.HashSize
	stateIDBlocks  = 2
)

var stateIDWaves = sync.Pool{New: func() any { return new(messages) }}

// StateIDs sets ids[i] to the state ID of the batch's spend i.
func StateIDs(batch spendbatch.Batch, ids []proof.Hash) {
	wave := stateIDWaves.Get().(*messages)
	defer stateIDWaves.Put(wave)
	var hashes [firstFree + leafWave]proof.Hash
	run := func() {
		hashMessages(hashes[:], wave, stateIDBlocks)
		count := len(wave.outs)
		copy(ids[:count], hashes[firstFree:])
		ids = ids[count:]
	}
	wave.reset()
	for _, spend := range batch.All() {
		if len(wave.outs) == leafWave {
			run()
			wave.reset()
		}
		m := wave.add(firstFree+Ref(len(wave.outs)), stateIDMessage, stateIDBlocks)
		m[0] = proof.StateIDTag
		*(*proof.Owner)(m[1:]) = spend.Owner()
		*(*proof.Hash)(m[1+proof.OwnerSize:]) = spend.Source()
	}
	run()
}
