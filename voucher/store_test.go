package voucher

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

// offline returns the configuration of a wallet that reaches no network, which an issuer does not need.
func offline(t testing.TB, store Store) Config {
	c := must(client.New(vectorChain().Network, client.Options{Gateways: []string{"http://127.0.0.1:1"}, Dial: noSignal}))
	t.Cleanup(c.Close)
	return Config{Client: c, Seed: NewSeed(), Store: store}
}

func serve(t testing.TB, handler http.Handler) HTTPStore {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return HTTPStore{URL: server.URL}
}

func TestASeedAndAStoreGiveTheBalanceBack(t *testing.T) {
	folder, ctx := Folder(filepath.Join(t.TempDir(), "new")), t.Context()
	for _, store := range []Store{folder, serve(t, StoreHandler(folder))} {
		config := offline(t, store)
		w := must(Open(ctx, config))
		terms := Terms{Issuer: w.Issuer(), Text: "a secret text"}
		must(w.Issue(ctx, terms.Of(5), 40))
		gone := firstVoucher(w)
		want(t, w.dropSpent(ctx, facts{gone.id: {Spent: true}}, []proof.Hash{gone.id}), nil)
		want(t, w.records.delete(ctx, w.records.voucherName(gone)), nil)
		if data := must(store.Get(ctx, w.records.account, w.records.voucherName(gone))); data != nil {
			t.Errorf("a deleted record is %q", data)
		}
		want(t, os.WriteFile(folder.path(w.records.account, "v00.ABC.tmp"), []byte("cut sh"), 0o600), nil)
		if got := must(Open(ctx, config)).Balance(terms); got != 195 {
			t.Errorf("the wallet came back with %d", got)
		}
		if got := must(Open(ctx, offline(t, store))).Vouchers(); len(got) > 0 {
			t.Errorf("another seed sees %v", got)
		}

		one, other := w.held[w.Vouchers()[0].ID].name, w.held[w.Vouchers()[1].ID].name
		data := must(os.ReadFile(folder.path(w.records.account, one)))
		if bytes.Contains(data, []byte(terms.Text)) {
			t.Error("the store can read a record")
		}
		want(t, store.Put(ctx, w.records.account, other, data), nil)
		if got := must(Open(ctx, config)).Balance(terms); got != 190 {
			t.Errorf("with one record in place of another, the wallet has %d", got)
		}
		want(t, second(w.records.get(ctx, other)), ErrDamaged)
	}
}

func TestASeedFileIsMadeOnceAndReadAsTyped(t *testing.T) {
	path := filepath.Join(t.TempDir(), "seed")
	seed := must(SeedFile(path))
	again := must(SeedFile(path))
	want(t, os.WriteFile(path, fmt.Appendf(nil, "\ufeff%X %x \r\n", seed[:16], seed[16:]), 0o600), nil)
	if seed == (Seed{}) || again != seed || must(SeedFile(path)) != seed {
		t.Error("the seed changed")
	}
	want(t, os.WriteFile(path, nil, 0o600), nil)
	if second(SeedFile(path)) == nil {
		t.Error("an empty file gave a seed")
	}
}

func TestAWrongURLPassesForNoStore(t *testing.T) {
	for name, handler := range map[string]http.Handler{
		"nothing":    http.NotFoundHandler(),
		"a redirect": http.RedirectHandler(serve(t, StoreHandler(newMemory())).URL+"/a", http.StatusFound),
		"some page":  http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("sign in")) }),
	} {
		store := serve(t, handler)
		if second(Open(t.Context(), offline(t, store))) == nil || store.Put(t.Context(), "a", "b", []byte("c")) == nil {
			t.Errorf("%s passed for a store", name)
		}
	}
}

func TestTheHandlerRefusesWhatIsNoRecord(t *testing.T) {
	store := newMemory()
	for _, c := range []struct {
		account, path string
		size, status  int
	}{{"a", "/../b", 1, 400}, {"a", "/", 1, 400}, {"", "/b", 1, 400}, {"a/b", "/b", 1, 400}, {"a", "/b", maxRecordSize + 1, 413}} {
		request, answer := httptest.NewRequest(http.MethodPut, c.path, bytes.NewReader(make([]byte, c.size))), httptest.NewRecorder()
		request.Header.Set(accountHeader, c.account)
		if StoreHandler(store).ServeHTTP(answer, request); answer.Code != c.status || len(store.records) > 0 {
			t.Errorf("%v got status %d", c, answer.Code)
		}
	}
}

func TestNoProxyMayKeepAStoresAnswer(t *testing.T) {
	handler := StoreHandler(newMemory())
	store := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r)
		for _, rule := range []string{r.Header.Get("Cache-Control"), w.Header().Get("Cache-Control")} {
			if !strings.Contains(rule, "no-store") {
				t.Errorf("%s %s has the rule %q", r.Method, r.URL, rule)
			}
		}
	}))
	must(store.Get(t.Context(), "a", "b"))
	want(t, store.Put(t.Context(), "a", "b", []byte("c")), nil)
	must(store.Get(t.Context(), "a", "b"))
	must(store.List(t.Context(), "a"))
}

func BenchmarkAnIssuerOfTenThousand(b *testing.B) {
	for name, store := range map[string]Store{"folder": Folder(b.TempDir()), "http": serve(b, StoreHandler(Folder(b.TempDir())))} {
		var config Config
		var w *Wallet
		b.Run(name+"/issue", func(b *testing.B) {
			for b.Loop() {
				config = offline(b, store)
				w = must(Open(b.Context(), config))
				must(w.Issue(b.Context(), Terms{Issuer: w.Issuer()}.Of(1), 10_000))
			}
		})
		b.Run(name+"/open", func(b *testing.B) {
			for b.Loop() {
				must(Open(b.Context(), config))
			}
		})
		b.Run(name+"/pick", func(b *testing.B) {
			for sale, price := new(bill), (Terms{Issuer: w.Issuer()}).Of(4); b.Loop(); w.release(sale.is) {
				must(w.reserve(sale, price, MaxLegs, func(picked int) int { return picked }))
			}
		})
	}
}
