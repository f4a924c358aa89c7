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

func SpendsGivenXs(network proof.Hash, batch spendbatch.Batch, xs []byte, ids []proof.Hash, ok []bool) {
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
	spendsAfresh(network, batch, xs, ids, ok)
	for i, spend := range batch.All() {
		memo.verdicts[string(spend)] = ok[i]
	}
}

func SpendsFindingXs(network proof.Hash, batch spendbatch.Batch, ids []proof.Hash, ok []bool) (xs []byte) {
	if count, _ := batch.Count(); count >= minXsBatch {
		return findXsAfresh(network, batch, ids, ok)
	}
	Spends(network, batch, ids, ok)
	return nil
}

var messageMemo struct {
	sync.Mutex
	verdicts map[string]bool
}

func Messages(signed []Signed) (valid []bool) {
	messageMemo.Lock()
	defer messageMemo.Unlock()
	if messageMemo.verdicts == nil || len(messageMemo.verdicts) > 2048 {
		messageMemo.verdicts = map[string]bool{}
	}
	for _, s := range signed {
		key := string(s.Key[:]) + string(s.Signature[:]) + string(s.Message)
		verdict, known := messageMemo.verdicts[key]
		if !known {
			verdict = messagesAfresh([]Signed{s})[0]
			messageMemo.verdicts[key] = verdict
		}
		valid = append(valid, verdict)
	}
	return valid
}
