package admit

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/answer"
	"keelstone.example/keelstone/internal/shard/ledger"
)

// batch is a log entry of spends, with those who wait for it.
type batch struct {
	*ledger.Entry
	waiters []waiter // for its own spends and their duplicates
	rivals  []answer.Ask
	acceptance
	inherited bool   // it is an earlier leader's, and five seats may not know its deadline yet
	safe      bool   // it is marked, and five seats know its deadline
	serial    uint32 // its name in pending
	ahead     int    // the weight that was unmarked once it had been proposed
	decided   bool   // certified or expired
}

// slot is one spend in a batch.
type slot struct {
	batch *batch
	index int
}

// waiter is a request that shares the fate of one of a batch's spends. There is
// one for each spend, so it is kept small.
type waiter struct {
	tag           uint64
	gateway, slot uint16
}

func (w waiter) origin() answer.Origin { return answer.Origin{Tag: w.tag, Gateway: w.gateway} }

func newBatch(deadline uint64, capacity int) *batch {
	return &batch{
		Entry: ledger.NewSpends(deadline, capacity), waiters: make([]waiter, 0, capacity+capacity/16),
		acceptance: acceptance{
			receipts: make([]wire.Receipt, 0, capacity), unsent: make([]byte, 0, capacity*wire.ReceiptSize), senders: make([]answer.Origin, 0, capacity),
		},
	}
}

func (b *batch) wait(who answer.Origin, slot int) {
	b.waiters = append(b.waiters, waiter{who.Tag, who.Gateway, uint16(slot)})
}

// takeAsks removes and returns all who wait for the batch.
func (b *batch) takeAsks() []answer.Ask {
	asks := make([]answer.Ask, 0, len(b.waiters)+len(b.rivals))
	for _, w := range b.waiters {
		leaf := &b.Leaves[w.slot]
		asks = append(asks, answer.Ask{Origin: w.origin(), ID: leaf.ID, Payload: leaf.Payload, Purpose: answer.Logged})
	}
	asks = append(asks, b.rivals...)
	b.waiters, b.rivals = nil, nil
	return asks
}
