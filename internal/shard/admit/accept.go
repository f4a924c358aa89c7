package admit

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/answer"
)

// If the shard dies, nobody else knows the hashes that prove a state spent or unspent, or what it has accepted.
// So a logged spend takes three stages to be accepted:
//
//  1. Its entry is marked. Its gateway is told so, and need not send it again.
//  2. A step with the entry is attested, and so its witness is on the seats' disks.
//  3. Five seats sync its receipt. That comes last, as a gateway takes three seats' word of a receipt for an acceptance.

// maxDeposit is where the receipts of one message are cut, after the entry that passes it.
const maxDeposit = 2 << 20

// leastRounds must be left to a new spend for it to be accepted, as a client takes no expiry that comes within six rounds' time.
// It has fewer only if its leader is slow even to verify rounds. It is then just marked, and the hold still gets it its round.
const leastRounds = 7

// acceptance is where a batch's senders stand.
type acceptance struct {
	// receipts has the first that was seen for each slot. An inherited entry has none until its spends are sent again.
	receipts []wire.Receipt
	unsent   []byte          // receipts that the seats lack
	senders  []answer.Origin // in no deposit yet
	told     int             // how many of those have heard that the entry is marked
	prompt   bool            // one of them waits for the acceptance itself
	tooShort bool            // see leastRounds
	deposit  bool            // some of its receipts are on their way
}

// awaitAcceptance is for a spend that shares the fate of one of the batch's slots. It needs a receipt of its own unless it has the same signature.
func (b *batch) awaitAcceptance(s *spend, slot int) {
	if missing := len(b.Leaves) - len(b.receipts); missing > 0 {
		b.receipts = append(b.receipts, make([]wire.Receipt, missing)...)
	}
	if b.receipts[slot] != s.receipt {
		b.unsent = append(b.unsent, s.receipt[:]...)
	}
	if b.receipts[slot] == (wire.Receipt{}) {
		b.receipts[slot] = s.receipt
	}
	b.senders, b.prompt = append(b.senders, s.Origin), b.prompt || s.prompt
}

// Accept takes each sender as far as its entry now allows. Call it when a step is attested.
func (a *Admitter) Accept() {
	if a.stopped {
		return
	}
	type inDeposit struct {
		batch   *batch
		senders []answer.Origin
	}
	var taken []inDeposit
	var receipts []byte
	out := a.cfg.Outlet.Replies()
	for _, b := range a.batches {
		if len(b.senders) == 0 || !b.safe || !a.inTime(b) {
			continue
		}
		if len(b.unsent) == 0 && !b.deposit { // retries of accepted spends
			b.tell(b.takeSenders(), wire.Accepted, out)
			continue
		}
		b.tell(b.senders[b.told:], wire.Marked, out)
		b.told = len(b.senders)
		if !a.depositing && !b.tooShort && len(receipts) < maxDeposit && a.cfg.Witnessed(b.Entry) {
			receipts = wire.EntryReceipts{Position: b.At, Deadline: b.Deadline, Data: b.unsent}.Append(receipts)
			taken, b.unsent, b.deposit = append(taken, inDeposit{b, b.takeSenders()}), nil, true
		}
	}
	if out.Send(); len(taken) == 0 {
		return
	}
	a.depositing = true
	a.cfg.Deposit(receipts, func() {
		out := a.cfg.Outlet.Replies()
		for _, t := range taken {
			if t.batch.deposit = false; !a.stopped && a.inTime(t.batch) {
				t.batch.tell(t.senders, wire.Accepted, out)
			}
		}
		out.Send()
		a.depositing = false
		a.Accept()
	})
}

func (b *batch) takeSenders() []answer.Origin {
	senders := b.senders
	b.senders, b.told, b.prompt = nil, 0, false
	return senders
}

func (b *batch) tell(senders []answer.Origin, kind wire.Kind, out *answer.Replies) {
	if len(senders) == 0 {
		return
	}
	place := wire.AcceptedBody(b.At, b.Deadline)
	for _, sender := range senders {
		out.Add(sender, kind, place)
	}
}

// quietRate is the spends a second under which a shard has time to take a step for any of them.
const quietRate = 500

// Awaited reports whether the entries after an index should not wait for their step, as their acceptances wait with them.
func (a *Admitter) Awaited(after uint64) bool {
	quiet := a.tempo.logged.at(a.env.Elapsed()) < quietRate
	for _, b := range a.batches {
		if b.At.Index > after && b.safe && len(b.senders) > 0 && (quiet || b.prompt) {
			return true
		}
	}
	return false
}
