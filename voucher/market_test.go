package voucher

import (
	"context"
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/testnet"
)

var (
	marketSeed  = flag.Uint64("seed", 1, "of the market's parties, deals and faults. It does not fix their timing")
	marketDeals = flag.Int("deals", 400, "how many the market plays. .ci/run plays thousands")
)

const (
	traders = 40
	stalls  = 10 // deals that are played at once
)

// trader is a party whose program crashes, and is started again from its seed and its store.
type trader struct {
	seed     Seed
	careless bool    // it also puts its store back to old backups
	server   *memory // its second store

	mu            sync.Mutex
	store, backup *memory
	life          *life
	wallet        *Wallet
}

// trade is what the test saw of one signed payment.
type trade struct {
	*payment
	payer, payee *trader
	// These are owed the payment at the end: a payee that may not know of one that the payer submitted, and a party that signed behind its wallet's back.
	owed     []*trader
	verdicts map[bool]bool // whether it committed, by anybody's word
}

type market struct {
	*town
	traders    []*trader
	background sync.WaitGroup

	mu     sync.Mutex
	trades map[proof.Hash]*trade
	counts map[string]int
}

// The judge reads the leaves that the network ends with, and shares no rule with the library.
func TestValueIsNeverMadeLostOrFrozen(t *testing.T) {
	inTown(t, func(n *town) {
		m := &market{town: n, trades: map[proof.Hash]*trade{}, counts: map[string]int{}}
		m.open()
		first := must(n.client.Latest(n.ctx)).Round
		m.play()
		m.outlastInvoices()
		wallets := m.restoreAll()
		leaves := m.leaves()
		m.judgeRounds(first, leaves)
		m.judgeTrades(wallets, leaves)
		m.redeemAll(wallets)
		t.Logf("%d deals in %d rounds: %v", len(m.trades), must(n.client.Latest(n.ctx)).Round, m.counts)
		for _, what := range []string{"committed", "swaps committed", "aborted", "legs refunded", "legs bound late", "legs bound elsewhere", "crashes", "old backups", "nodes killed"} {
			if m.counts[what] < *marketDeals/200 {
				t.Errorf("too few %s to show anything", what)
			}
		}
	}, "--shards", "3", "--gateways", "2")
}

func (m *market) count(what string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts[what]++
}

func (m *market) stake() []Value { return []Value{m.euro.Of(400), m.tickets.Of(4)} }

// open gives each trader its stake, in vouchers of 20 and single tickets.
func (m *market) open() {
	must(m.issuer.Issue(m.ctx, m.euro.Of(20), 20*traders))
	must(m.issuer.Issue(m.ctx, m.tickets.Of(1), 4*traders))
	for i := range traders {
		m.traders = append(m.traders, &trader{seed: NewSeed(), careless: i%4 == 0, store: newMemory(), server: newMemory()})
	}
	want(m, each(m.ctx, m.traders, func(_ int, t *trader) error {
		w, _ := m.run(t)
		for _, v := range m.stake() {
			m.pay(m.issuer, w, v)
		}
		t.backup = t.store.backup()
		return nil
	}), nil)
}

// run returns a trader's wallet, after starting its program if that is dead.
func (m *market) run(t *trader) (*Wallet, *life) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.life == nil || t.life.ctx.Err() != nil {
		if t.life != nil {
			m.count("crashes")
		}
		t.life = newLife(m.ctx, t.store)
		t.wallet = must(Open(m.ctx, Config{Client: m.client, Seed: t.seed, Store: t.life}))
	}
	return t.wallet, t.life
}

// goBack restores a trader's last backup, and makes today's store the next one to go back to.
func (m *market) goBack(t *trader) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.life.die()
	t.store, t.backup = t.backup, t.store.backup()
	m.count("old backups")
}

// play runs the stalls, and fails nodes until they have closed.
func (m *market) play() {
	var busy atomic.Int64
	busy.Store(stalls)
	for stall := range uint64(stalls) {
		m.background.Go(func() {
			defer busy.Add(-1)
			random := rand.New(rand.NewPCG(*marketSeed, stall))
			for range *marketDeals / stalls {
				m.deal(rand.New(rand.NewPCG(random.Uint64(), 0)))
			}
		})
	}
	random := rand.New(rand.NewPCG(*marketSeed, stalls))
	some := func(nodes []*testnet.Node, count int) []*testnet.Node {
		return nodes[random.IntN(len(nodes)-count+1):][:count]
	}
	for turn := random.IntN(5); busy.Load() > 0; turn++ {
		time.Sleep(4 * time.Second)
		shard := random.IntN(m.nodes.Shards())
		down := [][]*testnet.Node{
			{m.nodes.Leader(shard)}, m.nodes.Replicas(shard), some(m.nodes.Nodes("gateway"), 1),
			some(m.nodes.Nodes("certifier"), 2), some(m.nodes.Nodes("certifier"), 3),
		}[turn%5]
		testnet.Kill(down...)
		time.Sleep(time.Duration(2+random.IntN(22)) * time.Second)
		for _, node := range down {
			m.count("nodes killed")
			node.Start()
		}
		m.nodes.AwaitReady(down...)
	}
	m.background.Wait()
}

// propose has a payee ask for a price, and a payer's wallet sign. It returns nil if either could not.
func (m *market) propose(ctx context.Context, w *Wallet, payer, payee *trader, price Value, swap bool) (*trade, func()) {
	till, life := m.run(payee)
	sale, err := till.Invoice(life.ctx, price)
	if swap {
		sale, err = till.Offer(life.ctx, m.tickets.Of(1), price)
	}
	if err != nil {
		return nil, nil
	}
	data, err := w.Sign(ctx, must(ParseInvoice(sale.Invoice())))
	if errors.Is(err, ErrCounterfeit) || errors.Is(err, ErrMalformed) {
		m.Errorf("an honest invoice was refused: %v", err)
	}
	if err != nil {
		sale.Cancel()
		return nil, nil
	}
	t := &trade{payment: must(parsePayment(data)), payer: payer, payee: payee, verdicts: map[bool]bool{}}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.trades[t.deal.payload()] = t
	return t, func() { m.heard(t, sale.Collect(life.ctx, data)) }
}

func (m *market) heard(t *trade, result error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if result == nil || errors.Is(result, ErrAborted) {
		t.verdicts[result == nil] = true
	} else if !errors.Is(result, ErrUnsettled) {
		m.Errorf("an honest payment was refused: %v", result)
	}
}

// deal plays one payment or swap between two traders, who may be in others meanwhile.
func (m *market) deal(random *rand.Rand) {
	order := random.Perm(traders)
	payer, payee, rival := m.traders[order[0]], m.traders[order[1]], m.traders[order[2]]
	price, swap, conduct := m.euro.Of(1+random.Uint64N(60)), random.IntN(3) == 0, random.IntN(20)
	if payer.careless && random.IntN(12) == 0 {
		m.goBack(payer)
	}
	w, life := m.run(payer)
	ctx := life.ctx
	if random.IntN(6) == 0 {
		m.tidy(ctx, w, payer.server)
	}
	if random.IntN(8) == 0 {
		_, doomed := m.run([]*trader{payer, payee}[random.IntN(2)])
		doomed.fuse.Store(1 + random.Int64N(12))
	}
	signer := w
	if conduct < 2 { // a second device, which does not see what the first signs next
		signer = m.reopen(w, life)
	}
	t, collect := m.propose(ctx, w, payer, payee, price, swap)
	if t == nil {
		return
	}
	submit := func(ctx context.Context) { m.heard(t, w.Submit(ctx, t.encode())) }
	await := func() { m.heard(t, w.Await(ctx, t.encode())) }
	switch conduct {
	case 0, 1: // the payer races itself
		if other, collect := m.propose(ctx, signer, payer, rival, price, false); other != nil {
			m.background.Go(collect)
		}
		collect()
	case 2: // the payee vanishes, and nobody submits
	case 3: // the payer submits, and vanishes
		t.owed = append(t.owed, payee)
		brief, cancel := context.WithTimeout(ctx, time.Duration(random.IntN(2000))*time.Millisecond)
		defer cancel()
		submit(brief)
	case 4: // the payee sits on the payment, until around the time that it is too late
		m.background.Go(await)
		m.background.Go(func() {
			m.awaitRound(t.last - random.Uint64N(20))
			collect()
		})
	case 5: // once the deal has aborted, whoever had not signed does so
		t.owed = append(t.owed, payer, payee)
		m.background.Go(func() {
			if swap {
				submit(ctx)
			} else {
				await()
			}
			m.awaitRound(t.last)
			till, _ := m.run(payee)
			m.bindLate(w, t.payment)
			m.bindLate(till, t.payment)
		})
	case 6:
		m.spoil(ctx, w, t)
	case 7, 8, 9, 10: // both submit
		t.owed = append(t.owed, payee)
		m.background.Go(func() { submit(ctx) })
		collect()
	default:
		m.background.Go(await)
		collect()
	}
}

// spoil has the seller in a swap sell its ticket to itself in another deal, and send the buyer's spends only after the buyer has looked.
func (m *market) spoil(ctx context.Context, buyer *Wallet, t *trade) {
	if len(t.offered) == 0 {
		return
	}
	seller, _ := m.run(t.payee)
	n := newNonce()
	own := &payment{bill: bill{nonce: n, last: t.last, payee: seller.receiver(n), price: t.goodsValue()}, payer: seller.receiver(n), paid: t.offered}
	want(m, own.plan(), nil)
	own.signatures = []proof.Signature{must(seller.signLegs(own.deal, own.paid))[0].Signature}
	m.mu.Lock()
	m.trades[own.deal.payload()] = &trade{own, t.payee, t.payee, []*trader{t.payee}, map[bool]bool{}}
	m.mu.Unlock()
	_ = seller.send(m.ctx, facts{}, own.spends())
	_, _ = buyer.Sync(ctx)
	_ = seller.send(m.ctx, facts{}, t.spends())
}

// tidy does what an app does now and then. Any of it may fail, as nodes are down.
func (m *market) tidy(ctx context.Context, w *Wallet, server Store) {
	_, _ = w.SyncWith(ctx, server)
	for _, v := range w.Vouchers() {
		if v.History < 30 {
			continue
		}
		data, err := w.Export(ctx, v.ID)
		if err == nil {
			data, err = m.issuer.Restate(ctx, data)
		}
		if err == nil {
			err = w.Import(ctx, data)
		}
		if errors.Is(err, ErrCounterfeit) {
			m.Errorf("a wallet holds a false voucher: %v", err)
		}
		if err != nil {
			return
		}
		m.count("restated")
	}
}

// restoreAll opens each wallet from its seed and its store. One whose store went back gets its payments from the other parties.
func (m *market) restoreAll() map[*trader]*Wallet {
	wallets := map[*trader]*Wallet{}
	for _, t := range m.traders {
		wallets[t] = m.reopen(t.wallet, t.store)
	}
	want(m, each(m.ctx, m.traders, func(_ int, who *trader) error {
		w := wallets[who]
		for _, t := range m.trades {
			if slices.Contains(t.owed, who) || who.careless && (who == t.payer || who == t.payee) {
				if err := w.Import(m.ctx, t.encode()); err != nil {
					return err
				}
			}
		}
		if open := must(w.Sync(m.ctx)); open > 0 {
			return ErrUnsettled
		}
		for _, r := range must(w.Receipts(m.ctx)) {
			if t := m.trades[must(parsePayment(r.Payment)).deal.payload()]; t != nil {
				m.heard(t, map[bool]error{false: ErrAborted}[r.Paid])
			}
		}
		must(m.reopen(w, who.store.backup()).SyncWith(m.ctx, who.server)) // on a copy, or it could hide a loss
		if !slices.EqualFunc(m.reopen(w, who.server).Vouchers(), w.Vouchers(), func(a, b Voucher) bool { return a.ID == b.ID }) {
			m.Error("a wallet's second store has other vouchers than its own")
		}
		return nil
	}), nil)
	return wallets
}

func (m *market) leaves() map[proof.Hash]proof.Answer {
	leaves := map[proof.Hash]proof.Answer{}
	for _, t := range m.trades {
		for _, id := range t.deal.ids() {
			leaves[id] = proof.Answer{}
		}
	}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(leaves)), proof.MaxBundleStates) {
		_, answers, err := m.client.Prove(m.ctx, ids, 0)
		want(m, err, nil)
		for _, a := range answers {
			leaves[a.ID] = a
		}
	}
	return leaves
}

// judgeRounds requires each round's root to have gained exactly as many leaves as carry that round, through all the faults.
func (m *market) judgeRounds(first uint64, leaves map[proof.Hash]proof.Answer) {
	carry := map[uint64]uint64{}
	for _, leaf := range leaves {
		if leaf.Spent {
			carry[leaf.Round]++
		}
	}
	total := must(m.client.Round(m.ctx, first)).Leaves
	for round, last := first+1, must(m.client.Latest(m.ctx)).Round; round <= last; round++ {
		total += carry[round]
		if holds := must(m.client.Round(m.ctx, round)).Leaves; holds != total {
			m.Fatalf("round %d holds %d leaves, and %d carry that round or an earlier one", round, holds, total)
		}
	}
}

// judgeTrades requires every verdict to agree with the leaves, and every trader to have what the committed deals leave it.
func (m *market) judgeTrades(wallets map[*trader]*Wallet, leaves map[proof.Hash]proof.Answer) {
	type purse struct {
		*trader
		Terms
	}
	gains := map[purse]uint64{} // a loss wraps around
	move := func(from, to *trader, v Value) {
		gains[purse{from, v.Terms}] -= v.Amount
		gains[purse{to, v.Terms}] += v.Amount
	}
	for payload, t := range m.trades {
		var inTime, late int
		for _, id := range t.deal.ids() {
			switch leaf := leaves[id]; {
			case !leaf.Spent:
			case leaf.Payload != payload:
				m.counts["legs bound elsewhere"]++
			case leaf.Round > t.last:
				late++
			default:
				inTime++
			}
		}
		commits := inTime == len(t.deal.legs)
		if t.verdicts[!commits] {
			m.Errorf("%d of a deal's %d legs were bound in time, and a party heard that it committed: %v", inTime, len(t.deal.legs), !commits)
		}
		if commits {
			move(t.payer, t.payee, t.price)
			move(t.payee, t.payer, t.goodsValue())
			m.counts["committed"]++
			m.counts["swaps committed"] += len(t.offered)
		} else {
			m.counts["aborted"]++
			m.counts["legs refunded"] += inTime + late
			m.counts["legs bound late"] += late
		}
	}
	for t, w := range wallets {
		for _, v := range m.stake() {
			m.has(w, v.Of(v.Amount+gains[purse{t, v.Terms}]))
		}
	}
}

// redeemAll shows that nothing is frozen: every voucher is spent once more, and the issuer finds each serial whole.
func (m *market) redeemAll(wallets map[*trader]*Wallet) {
	for _, v := range m.stake() {
		reports := make([][][]byte, traders)
		want(m, each(m.ctx, m.traders, func(i int, t *trader) (err error) {
			reports[i], err = wallets[t].Redeem(m.ctx, v.Terms, "all")
			return err
		}), nil)
		tally := must(m.issuer.Tally(m.ctx, v.Terms, slices.Concat(reports...)))
		if tally.Redeemed["all"] != traders*v.Amount || len(tally.Unredeemed) > 0 || len(tally.Refused) > 0 {
			m.Errorf("%d of %q were issued, and the tally is %+v", traders*v.Amount, v.Text, tally)
		}
	}
}
