package voucher

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/simhost"
	"keelstone.example/keelstone/test/testnet"
)

// RunCommand is the command line: see run_test.go.
var RunCommand func(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int

// memory is one wallet's Store.
type memory struct {
	mu      sync.Mutex
	records map[string][]byte
}

func newMemory() *memory { return &memory{records: map[string][]byte{}} }

func (m *memory) Put(_ context.Context, _, name string, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.records[name] = data
	return nil
}

func (m *memory) Get(_ context.Context, _, name string) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.records[name], nil
}

func (m *memory) List(context.Context, string) ([]string, error) {
	return slices.Collect(maps.Keys(m.backup().records)), nil
}

func (m *memory) Delete(_ context.Context, _, name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.records, name)
	return nil
}

func (m *memory) backup() *memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &memory{records: maps.Clone(m.records)}
}

func storeOf(w *Wallet) *memory { return w.records.store.(*memory) }

// named lists the records of one kind.
func (m *memory) named(kind string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.backup().records)), func(name string) bool { return name[:1] != kind })
}

// lose deletes the records of some kinds.
func (m *memory) lose(kinds ...string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.records, func(name string, _ []byte) bool { return slices.Contains(kinds, name[:1]) })
}

// life is one run of a wallet's program. Once it has died, nothing that it does reaches the store or the network.
type life struct {
	Store
	ctx  context.Context
	die  context.CancelFunc
	fuse atomic.Int64 // if set, it burns down by one before each write and one after, and then the program dies
}

func newLife(ctx context.Context, store Store) *life {
	l := &life{Store: store}
	l.ctx, l.die = context.WithCancel(ctx)
	return l
}

func (l *life) burn() error {
	if l.fuse.Add(-1) == 0 {
		l.die()
	}
	return l.ctx.Err()
}

func (l *life) Put(ctx context.Context, account, name string, data []byte) error {
	if err := l.burn(); err != nil {
		return err
	}
	return errors.Join(l.Store.Put(ctx, account, name, data), l.burn())
}

func (l *life) Delete(ctx context.Context, account, name string) error {
	if err := l.burn(); err != nil {
		return err
	}
	return errors.Join(l.Store.Delete(ctx, account, name), l.burn())
}

// town is a network of real nodes on a simulated clock, and an issuer of money and of tickets.
type town struct {
	*testing.T
	ctx           context.Context
	nodes         *testnet.Network
	client        *client.Client
	issuer        *Wallet
	euro, tickets Terms
}

func inTown(t *testing.T, test func(*town), initFlags ...string) {
	simhost.Test(t, RunCommand, func(t *testing.T) {
		if initFlags == nil {
			initFlags = []string{"--shards", "2", "--replicas", "1"}
		}
		n := &town{T: t, ctx: t.Context()}
		n.nodes = testnet.Start(t, testnet.Config{Dir: t.TempDir(), Init: append(initFlags, "--archive", "none")})
		n.client = n.connect(client.Options{})
		n.issuer = n.wallet()
		n.euro = Terms{Issuer: n.issuer.Issuer(), Text: "EUR"}
		n.tickets = Terms{Issuer: n.issuer.Issuer(), Text: "The final", Lapses: time.Now().Add(24 * time.Hour).Unix()}
		test(n)
	})
}

// sideBySide plays scenes at once, each with its own issuer, since the network's idle rounds are most of their cost.
func sideBySide(scenes ...func(*town)) func(*town) {
	return func(n *town) {
		var playing sync.WaitGroup
		for _, scene := range scenes {
			own := *n
			own.issuer = n.wallet()
			own.euro.Issuer, own.tickets.Issuer = own.issuer.Issuer(), own.issuer.Issuer()
			playing.Go(func() { scene(&own) })
		}
		playing.Wait()
	}
}

// must is for calls that a test only builds on.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func want(t testing.TB, err, kind error) {
	t.Helper()
	if !errors.Is(err, kind) {
		t.Fatalf("got the error %v, want %v", err, kind)
	}
}

func second[T any](_ T, err error) error { return err }

func (n *town) connect(o client.Options) *client.Client {
	c := must(client.New(must(proof.LoadNetwork(n.nodes.File())), o))
	n.Cleanup(c.Close)
	return c
}

// wallet returns a new wallet, which the issuer has paid one voucher of each value.
func (n *town) wallet(values ...Value) *Wallet {
	w := must(Open(n.ctx, Config{Client: n.client, Seed: NewSeed(), Store: newMemory()}))
	n.fund(w, values...)
	return w
}

func (n *town) fund(w *Wallet, values ...Value) {
	for _, v := range values {
		must(n.issuer.Issue(n.ctx, v, 1))
		n.pay(n.issuer, w, v)
	}
}

// reopen returns a wallet that has only w's seed, and a store.
func (n *town) reopen(w *Wallet, store Store) *Wallet {
	return must(Open(n.ctx, Config{Client: w.client, Seed: w.seed, Store: store}))
}

// restart returns the wallet that w's seed and store give.
func (n *town) restart(w *Wallet) *Wallet { return n.reopen(w, w.records.store) }

// restore returns the wallet that w's seed and a backup give on a new phone.
func (n *town) restore(w *Wallet, backup Store) *Wallet {
	phone := n.reopen(w, newMemory())
	must(phone.SyncWith(n.ctx, backup))
	return phone
}

func (n *town) trySign(payer *Wallet, s *Sale) error {
	return second(payer.Sign(n.ctx, must(ParseInvoice(s.Invoice()))))
}

func (n *town) sign(payer *Wallet, s *Sale) []byte {
	return must(payer.Sign(n.ctx, must(ParseInvoice(s.Invoice()))))
}

func (n *town) pay(from, to *Wallet, price Value) []byte {
	n.Helper()
	s := must(to.Invoice(n.ctx, price))
	payment := n.sign(from, s)
	want(n, s.Collect(n.ctx, payment), nil)
	want(n, from.Await(n.ctx, payment), nil)
	return payment
}

func (n *town) has(w *Wallet, values ...Value) {
	n.Helper()
	for _, v := range values {
		if got := w.Balance(v.Terms); got != v.Amount {
			n.Fatalf("a wallet has %d of %q, want %d", got, v.Text, v.Amount)
		}
	}
}

// settled requires a wallet to have nothing open after a Sync, and these balances.
func (n *town) settled(w *Wallet, values ...Value) {
	n.Helper()
	if open := must(w.Sync(n.ctx)); open != 0 {
		n.Fatalf("%d deals are still open", open)
	}
	n.has(w, values...)
}

func (n *town) awaitRound(round uint64) {
	for {
		latest, err := n.client.Latest(n.ctx)
		if err == nil && latest.Round >= round || n.ctx.Err() != nil {
			return
		}
		time.Sleep(3 * time.Second)
	}
}

// invoiceRounds is an invoice's life in rounds of one second.
const invoiceRounds = 60

// outlastInvoices waits until every invoice so far has had its last round.
func (n *town) outlastInvoices() { n.awaitRound(must(n.client.Latest(n.ctx)).Round + invoiceRounds) }

// bindLate spends a wallet's legs to a deal with signatures that have no last round, as only a cheat would.
func (n *town) bindLate(w *Wallet, p *payment) {
	var spends []proof.SignedSpend
	for _, h := range p.inputs() {
		if key, own := w.find(h.owner, h.nonce); own {
			spends = append(spends, must(proof.Sign(w.network, key.Signer, h.source(), p.deal.payload(), 0)))
		}
	}
	if err := w.send(n.ctx, facts{}, spends); err != nil {
		n.Error(err)
	}
}

func firstVoucher(w *Wallet) *history { return w.held[w.Vouchers()[0].ID].history }

func noSignal(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no signal") }

func (n *town) addToken(name string, flags ...string) string {
	out := n.nodes.MustRun(append([]string{"token", "add", name, "--dir", n.nodes.Folder(), "--json"}, flags...)...)
	return gjson.Get(out.Stdout, "token").String()
}
