package sigcheck

import (
	"sync"

	"keelstone.example/keelstone/proof"
)

var memo struct {
	sync.Mutex
	network  proof.Hash
	verdicts map[proof.Spend]bool
}

func Spends(network proof.Hash, spends []byte, ids []proof.Hash, ok []bool) {
	memo.Lock()
	defer memo.Unlock()
	if memo.verdicts == nil || memo.network != network {
		memo.network, memo.verdicts = network, map[proof.Spend]bool{}
	}
	n, known := len(spends)/proof.SpendSize, true
	for i := 0; i < n && known; i++ {
		ids[i] = spendAt(spends, i).StateID()
		ok[i], known = memo.verdicts[*spendAt(spends, i)]
	}
	if known {
		return
	}
	spendsAfresh(network, spends, ids, ok)
	for i := range n {
		memo.verdicts[*spendAt(spends, i)] = ok[i]
	}
}
