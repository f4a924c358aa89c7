package sigcheck

import (
	"sync"

	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/proof"
)

var memo struct {
	sync.Mutex
	network  proof.Hash
	verdicts map[string]bool
}

func Spends(network proof.Hash, batch spendbatch.Batch, ids []proof.Hash, ok []bool) {
	memo.Lock()
	defer memo.Unlock()
	if memo.verdicts == nil || memo.network != network {
		memo.network, memo.verdicts = network, map[string]bool{}
	}
	known := true
	for i, spend := range batch.All() {
		ids[i] = spend.StateID()
		ok[i], known = memo.verdicts[string(spend)]
		if !known {
			break
		}
	}
	if known {
		return
	}
	spendsAfresh(network, batch, ids, ok)
	for i, spend := range batch.All() {
		memo.verdicts[string(spend)] = ok[i]
	}
}
