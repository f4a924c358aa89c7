package voucher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"

	"keelstone.example/keelstone/test/known"
)

func TestForgottenDealsLeaveAStoreNoLarger(t *testing.T) {
	inTown(t, func(n *town) {
		a, b := n.wallet(n.euro.Of(1)), n.wallet()
		recordsAfterATrade := func() int {
			n.pay(a, b, n.euro.Of(1))
			n.pay(b, a, n.euro.Of(1))
			must(a.Sync(n.ctx))
			want(n, a.Forget(n.ctx, must(a.Receipts(n.ctx))...), nil)
			must(a.Sync(n.ctx))
			return len(storeOf(a).records)
		}
		if first, second := recordsAfterATrade(), recordsAfterATrade(); second > first {
			n.Errorf("the store has grown from %d records to %d", first, second)
		}
	})
}

func markersOf(count int) map[string]bool {
	markers := map[string]bool{}
	for range count {
		markers[fmt.Sprintf("%s%s%x%x", doneRecord, paidRecord, newNonce(), newNonce())] = true
	}
	return markers
}

// mark writes markers as Forget does.
func mark(ctx context.Context, w *Wallet, markers map[string]bool) {
	for name := range markers {
		if err := w.records.markDone(ctx, name[1:]); err != nil {
			panic(err)
		}
	}
}

func markersIn(ctx context.Context, r records) map[string]bool {
	names := must(openShelf(ctx, r)).names
	maps.DeleteFunc(names, func(name string, _ bool) bool { return !isPackable(name) })
	return names
}

func TestDevicesThatPackAtOnceLoseNoMarker(t *testing.T) {
	inTown(t, func(n *town) {
		till, backup, all := n.wallet(), newMemory(), markersOf(2*fullPack)
		mark(n.ctx, till, all)
		var devices sync.WaitGroup
		for range 3 {
			w, own := n.restart(till), make([]map[string]bool, 10)
			for i := range own {
				own[i] = markersOf(1 + 20*i)
				maps.Copy(all, own[i])
			}
			devices.Go(func() {
				for _, markers := range own {
					mark(n.ctx, w, markers)
					_, _ = w.SyncWith(n.ctx, backup) // which may lose its race twice
				}
			})
		}
		devices.Wait()
		must(till.SyncWith(n.ctx, backup))
		for _, store := range []*memory{storeOf(till), backup, storeOf(n.restore(till, backup))} {
			if got := markersIn(n.ctx, newRecords(till.keys, store)); !maps.Equal(got, all) || len(store.records) > len(all)/200 {
				n.Errorf("%d records have %d of %d markers", len(store.records), len(got), len(all))
			}
		}
	}, "--shards", "1", "--replicas", "1")
}

func TestADamagedPackStopsNoPayment(t *testing.T) {
	inTown(t, func(n *town) {
		phone, backup := n.wallet(n.euro.Of(5)), newMemory()
		mark(n.ctx, phone, markersOf(3))
		must(phone.SyncWith(n.ctx, backup))
		storeOf(phone).records[storeOf(phone).named(packRecord)[0]] = []byte("damaged")
		phone = n.restart(phone)
		n.pay(phone, n.wallet(), n.euro.Of(1))
		want(n, second(phone.Sync(n.ctx)), ErrDamaged)
		must(phone.SyncWith(n.ctx, backup))
		if n.settled(phone, n.euro.Of(4)); len(markersIn(n.ctx, phone.records)) != 3 {
			n.Error("the backup has not mended the pack")
		}
	}, "--shards", "1", "--replicas", "1")
}

// badSector fails to read one record, until it is written again.
type badSector struct {
	Store
	name string
	fine atomic.Bool
}

var errBadSector = errors.New("input/output error")

func (s *badSector) Get(ctx context.Context, account, name string) ([]byte, error) {
	if name == s.name && !s.fine.Load() {
		return nil, errBadSector
	}
	return s.Store.Get(ctx, account, name)
}

func (s *badSector) Put(ctx context.Context, account, name string, data []byte) error {
	if name == s.name {
		s.fine.Store(true)
	}
	return s.Store.Put(ctx, account, name, data)
}

func TestAnUnreadablePackStopsNoPayment(t *testing.T) {
	inTown(t, func(n *town) {
		phone, backup := n.wallet(n.euro.Of(5)), newMemory()
		mark(n.ctx, phone, markersOf(3))
		must(phone.SyncWith(n.ctx, backup))
		store := &badSector{Store: storeOf(phone), name: storeOf(phone).named(packRecord)[0]}
		phone = n.reopen(phone, store)
		n.pay(phone, n.wallet(), n.euro.Of(1))
		want(n, second(phone.Receipts(n.ctx)), errBadSector) // any receipt may be a forgotten one
		want(n, second(phone.Sync(n.ctx)), errBadSector)
		must(phone.SyncWith(n.ctx, backup))
		if len(markersIn(n.ctx, phone.records)) != 3 {
			n.Error("the backup has not mended the pack")
		}
	}, "--shards", "1", "--replicas", "1")
}

// The sound copy is about to go into a larger pack.
func TestADamagedPackIsMendedThoughMoreWasForgottenSince(t *testing.T) {
	inTown(t, func(n *town) {
		for damaged := range 2 {
			phone, backup := n.wallet(), newMemory()
			mark(n.ctx, phone, markersOf(3))
			must(phone.SyncWith(n.ctx, backup))
			stores := []*memory{storeOf(phone), backup}
			stores[damaged].records[backup.named(packRecord)[0]] = []byte("damaged")
			mark(n.ctx, phone, markersOf(1))
			want(n, second(phone.SyncWith(n.ctx, backup)), nil)
			for _, store := range stores {
				if got := len(markersIn(n.ctx, phone.records.in(store))); got != 4 || len(store.named(packRecord)) != 1 {
					n.Errorf("%d markers are in the packs %v", got, store.named(packRecord))
				}
			}
		}
	}, "--shards", "1", "--replicas", "1")
}

// The phone has taken its own copy into a larger pack before it sees the backup again.
func TestOpenADamagedPackIsMendedThoughItsCopyHasGrown(t *testing.T) {
	known.Skip(t)
	inTown(t, func(n *town) {
		phone, backup := n.wallet(), newMemory()
		mark(n.ctx, phone, markersOf(3))
		must(phone.SyncWith(n.ctx, backup))
		backup.records[backup.named(packRecord)[0]] = []byte("damaged")
		mark(n.ctx, phone, markersOf(1))
		must(phone.Sync(n.ctx))
		want(n, second(phone.SyncWith(n.ctx, backup)), nil)
	}, "--shards", "1", "--replicas", "1")
}

// BenchmarkYearsOfForgottenDeals opens a store over HTTP, as an earlier release leaves it and once it is packed.
func BenchmarkYearsOfForgottenDeals(b *testing.B) {
	store, ctx := newMemory(), b.Context()
	config := offline(b, serve(b, StoreHandler(store)))
	for name := range markersOf(2_200_000) {
		store.records[name] = nil
	}
	for _, form := range []string{"loose", "packed"} {
		b.Run(form, func(b *testing.B) {
			for b.Loop() {
				must(Open(ctx, config))
			}
			b.ReportMetric(float64(len(store.records)), "records")
		})
		want(b, must(openShelf(ctx, must(Open(ctx, config)).records.in(store))).pack(ctx, nil), nil)
	}
}
