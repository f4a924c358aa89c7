package voucher

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

const (
	villages = 6  // which play side by side, each from its own seed
	turns    = 40 // of each village
	stake    = 12 // vouchers of 10 that each household starts with
)

// flaky is one run of a device's program, and its view of its stores.
type flaky struct {
	ctx  context.Context
	die  context.CancelFunc
	dies func() bool // if set, it is asked before each store call and after each write

	mu     sync.Mutex
	random *rand.Rand // nil while there are no faults
}

// fault decides what becomes of one store call: the program may die, and the call fail or come back empty.
func (f *flaky) fault() (empty bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.dies != nil && f.dies() {
		f.die()
	}
	if f.random != nil {
		switch f.random.IntN(120) {
		case 0:
			f.die()
		case 1, 2:
			err = errors.New("the store failed")
		case 3, 4, 5, 6, 7, 8:
			empty = true
		}
	}
	return empty, errors.Join(err, f.ctx.Err())
}

type flakyStore struct {
	*flaky
	store *memory
}

func (s flakyStore) change(do func() error) error {
	if _, err := s.fault(); err != nil {
		return err
	}
	return errors.Join(do(), second(s.fault()))
}

func (s flakyStore) Put(ctx context.Context, account, name string, data []byte) error {
	return s.change(func() error { return s.store.Put(ctx, account, name, data) })
}

func (s flakyStore) Delete(ctx context.Context, account, name string) error {
	return s.change(func() error { return s.store.Delete(ctx, account, name) })
}

func (s flakyStore) Get(ctx context.Context, account, name string) ([]byte, error) {
	if empty, err := s.fault(); empty || err != nil {
		return nil, err
	}
	return s.store.Get(ctx, account, name)
}

func (s flakyStore) List(ctx context.Context, account string) ([]string, error) {
	if empty, err := s.fault(); empty || err != nil {
		return nil, err
	}
	return s.store.List(ctx, account)
}

// household is one seed, a server, and three devices. The first has the server as its store, and the others as their backup.
type household struct {
	seed    Seed
	server  *memory
	devices []*device
	old     *memory // if set, a copy that the server goes back to. Nothing is then paid or taken on the first device
}

type device struct {
	home   *household
	store  *memory
	client *client.Client
	run    *flaky
	wallet *Wallet
}

type village struct {
	*town
	random  *rand.Rand
	mishaps *rand.Rand
	offline *client.Client
	homes   []*household
	deals   map[proof.Hash]homeDeal
	reports [][]byte // the payments to an account that have committed
}

type homeDeal struct {
	*payment
	from, to *household
}

// No household loses every copy of a record, so none needs another's receipt, but for a payment that was never handed over.
func TestDevicesLoseDoubleAndFreezeNothing(t *testing.T) {
	inTown(t, func(n *town) {
		large, tight := n.addToken("large", "--rate", "10000"), n.addToken("tight", "--rate", "100", "--burst", "7")
		time.Sleep(3 * time.Second)
		n.client = n.connect(client.Options{Token: large})
		clients := []*client.Client{n.client, n.client, n.connect(client.Options{Token: tight})}
		offline := n.connect(client.Options{Dial: noSignal, Timeout: time.Second})
		n.nodes.Nodes("gateway")[1].Kill()
		all := make([]*village, villages)
		var scenes []func(*town)
		for i := range uint64(villages) {
			scenes = append(scenes, func(n *town) {
				v := &village{town: n, random: rand.New(rand.NewPCG(*marketSeed, i)), deals: map[proof.Hash]homeDeal{}}
				all[i], v.offline, v.mishaps = v, offline, rand.New(rand.NewPCG(*marketSeed, villages+i))
				v.settleIn(clients)
				for range turns {
					v.trade()
					v.tidy(pickOne(v, pickOne(v, v.homes).devices))
					v.mishap()
				}
				v.judge()
			})
		}
		sideBySide(scenes...)(n)
		inEach := func(act func(*village)) {
			if !n.Failed() {
				atOnce(all, func(v *village) (*village, error) { act(v); return v, nil })
			}
		}
		shard := n.nodes.Replicas(1)[0]
		shard.Kill()
		time.Sleep(5 * time.Second)
		inEach((*village).restoreWithAShardDown)
		shard.Start()
		n.nodes.AwaitReady(shard)
		inEach((*village).cashIn)
	}, "--replicas", "1", "--shards", "2", "--gateways", "2")
}

func pickOne[T any](v *village, items []T) T { return items[v.random.IntN(len(items))] }

func (v *village) settleIn(clients []*client.Client) {
	for range 3 {
		w := v.purse(v.euro.Of(10), stake)
		home := &household{seed: w.seed, server: storeOf(w)}
		for i, store := range []*memory{home.server, home.server.backup(), home.server.backup()} {
			home.devices = append(home.devices, &device{home: home, store: store, client: clients[i]})
		}
		v.homes = append(v.homes, home)
	}
	v.homes[0].old = newMemory()
}

// start runs a device's program if it is dead, and turns its faults on or off.
func (v *village) start(d *device, faults bool) (context.Context, *Wallet) {
	if d.run == nil || d.run.ctx.Err() != nil {
		d.run = new(flaky)
		d.run.ctx, d.run.die = context.WithCancel(v.ctx)
		d.wallet = must(Open(v.ctx, Config{Client: d.client, Seed: d.home.seed, Store: flakyStore{d.run, d.store}}))
	}
	if d.run.random = nil; faults {
		d.run.random = rand.New(rand.NewPCG(v.random.Uint64(), 0))
	}
	return d.run.ctx, d.wallet
}

func (v *village) sync(d *device, faults bool) (open int, err error) {
	ctx, w := v.start(d, faults)
	if d.store == d.home.server {
		return w.Sync(ctx)
	}
	return w.SyncWith(ctx, flakyStore{d.run, d.home.server})
}

func (v *village) trader(home *household) *device {
	if home.old != nil {
		return pickOne(v, home.devices[1:])
	}
	return pickOne(v, home.devices)
}

// trade has one or two of a household's devices pay one invoice of another household's.
func (v *village) trade() {
	order := v.random.Perm(len(v.homes))
	from, to := v.homes[order[0]], v.homes[order[1]]
	payee := v.trader(to)
	tillCtx, till := v.start(payee, true)
	sale := must(till.Invoice(v.ctx, v.euro.Of(1+v.random.Uint64N(25))))
	if len(v.deals)%5 == 4 {
		sale = must(till.InvoiceTo(v.ctx, sale.invoice.price, "all"))
	}
	sale.invoice.last -= 35 // for shorter waits
	var uncollected [][]byte
	for range 1 + v.random.IntN(2) {
		ctx, w := v.start(v.trader(from), true)
		conduct := v.random.IntN(8)
		data, err := w.Sign(ctx, must(ParseInvoice(sale.Invoice())))
		if err != nil {
			continue
		}
		p := must(parsePayment(data))
		v.deals[p.deal.payload()] = homeDeal{p, from, to}
		switch conduct {
		case 0: // the payee binds one voucher, and walks away
			_ = v.issuer.send(v.ctx, facts{}, p.spends()[:1])
			continue
		case 1: // the payee sends it behind its sale's back
			_ = v.issuer.send(v.ctx, facts{}, p.spends())
		case 2, 3:
			_ = w.Submit(ctx, data)
		}
		if err := sale.Collect(tillCtx, data); errors.Is(err, ErrUnsettled) {
			uncollected = append(uncollected, data)
		} else if conduct > 4 && !errors.Is(err, ErrClosed) {
			_ = w.Await(ctx, data)
		}
	}
	for _, data := range uncollected {
		for _, till := v.start(payee, false); errors.Is(till.Import(v.ctx, data), ErrUnsettled); {
			time.Sleep(5 * time.Second)
		}
	}
}

// tidy does one of the things that befall a device between payments.
func (v *village) tidy(d *device) {
	switch home, event := d.home, v.random.IntN(8); {
	case event < 2:
		ctx, w := v.start(d, true)
		receipts, _ := w.Receipts(ctx)
		_ = w.Forget(ctx, receipts...)
	case event == 2:
		ctx, w := v.start(d, true)
		for _, held := range w.Vouchers() {
			if held.History > 0 && v.random.IntN(3) == 0 {
				_ = w.Import(ctx, must(v.issuer.Restate(v.ctx, must(w.Export(v.ctx, held.ID)))))
			}
		}
	case event < 5 && home.old != nil:
		home.server.records, home.old.records = home.old.records, home.server.records
	case event < 5 && d.store != home.server: // the phone is lost, just after a backup
		must(v.sync(d, false))
		d.run.die()
		d.store = newMemory()
	}
	_, _ = v.sync(d, true)
}

// mishap has one of a household's devices spend behind the others' backs. Then one of those syncs.
func (v *village) mishap() {
	if v.mishaps.IntN(5) > 0 {
		return
	}
	from, to := v.homes[1], v.homes[2] // whose servers never go back
	if v.mishaps.IntN(2) == 0 {
		from, to = to, from
	}
	d := from.devices[v.mishaps.IntN(len(from.devices))]
	v.syncExactly(d)
	_, till := v.start(to.devices[0], false)
	store := from.server
	if v.mishaps.IntN(2) == 0 { // the phone will be lost with its store, but it gets no change
		store = store.backup()
	}
	phone := v.reopen(d.wallet, store)
	free := slices.DeleteFunc(phone.Vouchers(), func(held Voucher) bool { return held.Locked })
	if len(free) == 0 {
		return
	}
	p := must(parsePayment(v.pay(phone, till, free[0].Value)))
	v.deals[p.deal.payload()] = homeDeal{p, from, to}
	want(v, phone.Forget(v.ctx, must(phone.Receipts(v.ctx))...), nil)
	d.wallet.client = v.offline
	_, _ = v.sync(d, false)
	d.wallet.client = d.client
	if _, counted := v.restart(phone).held[p.paid[0].id]; counted {
		v.Error("a Sync with no gateway has written a spent voucher back")
	}
	v.syncExactly(d)
}

// syncExactly requires a Sync with no faults to be quick beside the dead gateway, and to leave no spent voucher free.
func (v *village) syncExactly(d *device) {
	began := time.Now()
	if must(v.sync(d, false)); time.Since(began) > 14*time.Second {
		v.Errorf("a Sync took %v", time.Since(began))
	}
	for _, held := range d.wallet.Vouchers() {
		if !held.Locked && must(v.client.Lookup(v.ctx, held.ID, 0)).Outcome != client.Unspent {
			v.Error("a device counts a spent voucher after a Sync")
		}
	}
}

// judge works out from the network's leaves what each household should have.
func (v *village) judge() {
	v.outlastInvoices()
	gains, paid := map[*household]uint64{}, map[string]bool{} // a loss wraps around
	for payload, d := range v.deals {
		_, leaves, err := v.client.Prove(v.ctx, d.deal.ids(), 0)
		want(v, err, nil)
		if slices.ContainsFunc(leaves, func(a proof.Answer) bool { return a.Payload != payload || a.Round > d.last }) {
			continue
		}
		if paid[d.id()] {
			v.Error("an invoice was paid twice")
		}
		paid[d.id()] = true
		gains[d.from] -= d.price.Amount
		if accountIn(d.payee) == "" {
			gains[d.to] += d.price.Amount
		} else {
			v.reports = append(v.reports, d.encode())
		}
	}
	if v.Logf("%d of %d deals committed", len(paid), len(v.deals)); len(paid) < turns/8 {
		v.Error("too few deals committed to show anything")
	}
	for _, home := range v.homes {
		v.fund(v.withChip(v.atServer(home), "till"), v.tickets.Of(1))
		for _, d := range home.devices {
			must(v.sync(d, false))
		}
		restored := &device{home: home, store: newMemory(), client: v.client}
		for _, d := range append(home.devices, restored) {
			if open := must(v.sync(d, false)); open > 0 {
				v.Errorf("%d deals are still open", open)
			}
			v.has(d.wallet, v.euro.Of(10*stake+gains[home]))
			v.has(v.reopen(d.wallet, d.store), v.euro.Of(10*stake+gains[home]))
		}
		if got, all := must(restored.wallet.Receipts(v.ctx)), must(home.devices[0].wallet.Receipts(v.ctx)); len(got) != len(all) {
			v.Errorf("a restored device has %d of %d receipts", len(got), len(all))
		}
		for _, r := range must(restored.wallet.Receipts(v.ctx)) {
			if payer := v.deals[must(parsePayment(r.Payment)).deal.payload()]; r.Paid && r.Incoming == (payer.from == home) {
				v.Error("a receipt goes the wrong way")
			}
		}
		home.devices = append(home.devices, restored)
	}
}

func (v *village) atServer(home *household) *Wallet {
	return must(Open(v.ctx, Config{Client: v.client, Seed: home.seed, Store: home.server}))
}

func (v *village) restoreWithAShardDown() {
	v.restoresWhatShardZeroHas(v.atServer(v.homes[0]), v.homes[0].server)
}

// cashIn has each household's restored device redeem all.
func (v *village) cashIn() {
	reports := v.reports
	for _, home := range v.homes {
		restored := home.devices[len(home.devices)-1]
		reports = append(reports, must(restored.wallet.Redeem(v.ctx, v.euro, "all"))...)
	}
	tally := must(v.issuer.Tally(v.ctx, v.euro, reports))
	if tally.Redeemed["all"] != uint64(10*stake*len(v.homes)) || len(tally.Unredeemed) > 0 {
		v.Errorf("the tally is %+v", tally)
	}
}
