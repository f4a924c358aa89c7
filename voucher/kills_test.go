package voucher

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// Each story of stories_test.go is played once to count its kill points: one before every store call, and one after
// every write. Then it is played once for each, and the device that makes that call dies there.
func TestADeviceKilledAtAnyStoreCallLosesNothing(t *testing.T) {
	inTown(t, func(n *town) {
		token := n.addToken("large", "--rate", "1000000")
		time.Sleep(3 * time.Second)
		n.client = n.connect(client.Options{Token: token})
		offline := n.connect(client.Options{Dial: noSignal, Timeout: time.Second})
		var whole, cut []*play
		for _, s := range stories {
			whole = append(whole, &play{plot: s, offline: offline})
		}
		if n.perform(whole); n.Failed() {
			return
		}
		for _, p := range whole {
			n.Logf("%s: %d kill points", p.name, p.points.Load())
			for at := range p.points.Load() + 1 {
				cut = append(cut, &play{plot: p.plot, offline: offline, killAt: at + 1, outlives: at == p.points.Load()})
			}
		}
		n.perform(cut)
	})
}

type plot struct {
	name string
	tell func(*play)
}

// play is one performance of a story, with wallets and vouchers of its own. Alice issues the euros, and the shop the tickets.
type play struct {
	town
	plot
	offline     *client.Client
	random      *rand.Rand
	alice, shop *family
	deals       map[proof.Hash]*payment // that Alice has handed out
	spent       sync.Map                // the tags of her vouchers that are known to be spent
	retry       func()                  // what the parties do right after a death, if anything
	outage      *outage
	hadOutage   bool

	killAt   int64 // the kill point, from 1
	outlives bool  // it is one past the last, which shows that the count left none out
	counting atomic.Bool
	points   atomic.Int64
}

// family is one seed, its backup, and its devices.
type family struct {
	name    string
	seed    Seed
	server  *memory
	devices []*gadget
	chip    crypto.Signer // if set, it owns all that the family has
	due     map[Terms]uint64
}

type gadget struct {
	family *family
	store  *memory
	chip   crypto.Signer
	run    *flaky
	wallet *Wallet
}

// outage is a time without the second shard. The plays share a network, so they all wait for its start and its end.
type outage struct {
	ready, done sync.WaitGroup
	down, up    chan struct{}
}

var errKilled = errors.New("a device was killed")

func (n *town) perform(plays []*play) {
	o := &outage{down: make(chan struct{}), up: make(chan struct{})}
	o.ready.Add(len(plays))
	o.done.Add(len(plays))
	var playing sync.WaitGroup
	for _, p := range plays {
		p.town, p.outage = *n, o
		playing.Go(p.perform)
	}
	o.ready.Wait()
	shard := n.nodes.Replicas(1)[0]
	shard.Kill()
	time.Sleep(5 * time.Second)
	close(o.down)
	o.done.Wait()
	shard.Start()
	n.nodes.AwaitReady(shard)
	n.outlastInvoices()
	close(o.up)
	playing.Wait()
}

func (p *play) perform() {
	p.random, p.deals = rand.New(rand.NewPCG(*marketSeed, uint64(p.killAt))), map[proof.Hash]*payment{}
	p.alice, p.shop = newFamily("alice"), newFamily("shop")
	p.euro.Issuer, p.tickets.Issuer = p.open(p.alice, newMemory(), nil).Issuer(), p.open(p.shop, newMemory(), nil).Issuer()
	ended := p.attempt(func() { p.tell(p) })
	p.counting.Store(false)
	if killed := errors.Is(ended, errKilled); killed && p.retry != nil {
		_ = p.attempt(p.retry)
	} else if ended == nil && p.killAt > 0 && !p.outlives || killed && p.outlives {
		p.fail("the story's store calls differ from those that were counted")
	}
	if !p.hadOutage {
		p.withAShardDown(func() {})
	}
	<-p.outage.up
	if ended == nil || errors.Is(ended, errKilled) {
		_ = p.attempt(p.judge)
	}
}

func newFamily(name string) *family {
	return &family{name: name, seed: NewSeed(), server: newMemory(), due: map[Terms]uint64{}}
}

// attempt returns what cut a part of the play short, and reports it unless that was the kill.
func (p *play) attempt(part func()) (err error) {
	defer func() {
		if cause := recover(); cause == any(errKilled) {
			err = errKilled
		} else if cause != nil {
			err = fmt.Errorf("%v\n%s", cause, debug.Stack())
			p.fail("%v", err)
		}
	}()
	part()
	return nil
}

func (p *play) fail(format string, args ...any) {
	p.Helper()
	p.Errorf("%s, seed %d, kill point %d: %s", p.name, *marketSeed, p.killAt, fmt.Sprintf(format, args...))
}

// withAShardDown must be a story's last part.
func (p *play) withAShardDown(part func()) {
	p.hadOutage = true
	p.outage.ready.Done()
	defer p.outage.done.Done()
	<-p.outage.down
	part()
}

func (p *play) open(f *family, store Store, chip crypto.Signer) *Wallet {
	return must(Open(p.ctx, Config{Client: p.client, Seed: f.seed, Store: store, Chip: chip}))
}

func (f *family) device(store *memory, chip crypto.Signer) *gadget {
	d := &gadget{family: f, store: store, chip: chip}
	f.devices = append(f.devices, d)
	return d
}

func (d *gadget) lose() {
	d.family.devices = slices.DeleteFunc(d.family.devices, func(other *gadget) bool { return other == d })
}

// on makes a call on a device, and starts its program first if need be. A death ends the story.
func (p *play) on(d *gadget, call func(context.Context, *Wallet) error) (err error) {
	if d.wallet == nil {
		d.run = &flaky{dies: func() bool { return p.counting.Load() && p.points.Add(1) == p.killAt }}
		d.run.ctx, d.run.die = context.WithCancel(p.ctx)
		own := watched{flakyStore{d.run, d.store}, func(name string) {
			if _, spent := p.spent.Load(tagIn(name)); spent && name[:1] == heldRecord {
				p.fail("a device puts a spent voucher in its own store")
			}
		}}
		d.wallet, err = Open(d.run.ctx, Config{Client: p.client, Seed: d.family.seed, Store: own, Chip: d.chip})
	}
	if err == nil {
		err = call(d.run.ctx, d.wallet)
	}
	if d.run.ctx.Err() != nil {
		d.wallet = nil
		panic(errKilled)
	}
	return err
}

// expect ends the play unless a call has ended in one of some ways.
func expect(err error, ways ...error) {
	if !slices.ContainsFunc(ways, func(way error) bool { return errors.Is(err, way) }) {
		panic(fmt.Sprintf("got the error %v, want one of %v", err, ways))
	}
}

// sync uses the family's server as the backup, unless it is the device's own store.
func (p *play) sync(d *gadget) (open int, err error) {
	err = p.on(d, func(ctx context.Context, w *Wallet) (err error) {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		if d.store == d.family.server {
			open, err = w.Sync(ctx)
		} else {
			open, err = w.SyncWith(ctx, flakyStore{d.run, d.family.server})
		}
		return err
	})
	return open, err
}

// judge works out from the network's leaves what each family should have, and has it redeem that.
func (p *play) judge() {
	paid := map[string]bool{}
	for payload, d := range p.deals {
		_, leaves, err := p.client.Prove(p.ctx, d.deal.ids(), 0)
		expect(err, nil)
		if slices.ContainsFunc(leaves, func(a proof.Answer) bool { return a.Payload != payload || a.Round > d.last }) {
			continue
		}
		if paid[d.id()] {
			p.fail("an invoice was paid twice")
		}
		paid[d.id()] = true
		p.alice.due[p.euro] -= d.price.Amount
		p.shop.due[p.euro] += d.price.Amount
		p.alice.due[p.tickets] += d.goods
		p.shop.due[p.tickets] -= d.goods
	}
	alice, shop := p.restoreExactly(p.alice), p.restoreExactly(p.shop)
	for terms, issuer := range map[Terms]*Wallet{p.euro: alice, p.tickets: shop} {
		var reports [][]byte
		for f, w := range map[*family]*Wallet{p.alice: alice, p.shop: shop} {
			must(w.Redeem(p.ctx, terms, f.name))
			var credited uint64
			for _, r := range f.reports(p.ctx, w, terms) {
				reports, credited = append(reports, r.Payment), credited+must(issuer.Check(p.ctx, r.Payment)).Amount
			}
			if credited != f.due[terms] {
				p.fail("%s is credited %d of %q, want %d", f.name, credited, terms.Text, f.due[terms])
			}
		}
		t := must(issuer.Tally(p.ctx, terms, reports))
		if t.Redeemed["alice"] != p.alice.due[terms] || t.Redeemed["shop"] != p.shop.due[terms] || len(t.Unredeemed)+len(t.Refused) > 0 {
			p.fail("the tally of %q is %+v", terms.Text, t)
		}
	}
}

// reports returns the receipts of what has been paid to the family's own account.
func (f *family) reports(ctx context.Context, w *Wallet, terms Terms) []Receipt {
	return slices.DeleteFunc(must(w.Receipts(ctx)), func(r Receipt) bool { return r.RedeemedFor != f.name || !r.Paid || r.Price.Terms != terms })
}

// restoreExactly requires exact balances of a family's synced devices, and of a new one, which it returns.
func (p *play) restoreExactly(f *family) *Wallet {
	p.random.Shuffle(len(f.devices), func(i, j int) { f.devices[i], f.devices[j] = f.devices[j], f.devices[i] })
	for _, d := range f.devices {
		if must(p.sync(d)); d.chip != f.chip { // it has no use for the chip's receipts
			p.forget(d)
		}
	}
	restored := f.device(newMemory(), f.chip)
	for _, d := range f.devices {
		if open := must(p.sync(d)); open > 0 || !d.wallet.UpToDate() {
			p.fail("%s is not up to date, with %d open deals", f.name, open)
		}
		restarted := p.open(f, d.store, d.chip)
		for _, terms := range []Terms{p.euro, p.tickets} {
			due := f.due[terms]
			for _, r := range f.reports(p.ctx, restarted, terms) {
				due -= r.Price.Amount
			}
			if d.chip != f.chip {
				due = 0
			}
			if d.wallet.Balance(terms) != due || restarted.Balance(terms) != due {
				p.fail("%s has %d of %q, and %d after a restart, want %d", f.name, d.wallet.Balance(terms), terms.Text, restarted.Balance(terms), due)
			}
		}
	}
	if got, all := restored.store.named(paidRecord), f.server.named(paidRecord); !slices.Equal(got, all) {
		p.fail("a restored device has %d of %d receipts", len(got), len(all))
	}
	return restored.wallet
}
