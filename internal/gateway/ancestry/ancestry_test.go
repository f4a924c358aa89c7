package ancestry

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/proof"
)

// world has chains of any length that store nothing: a header follows from its number and its branch.
// So no round names its parent, and the table can link two only by a fetch.
type world struct {
	*Table
	tip     netview.Tip
	kept    map[uint64]*netview.Round
	fetches atomic.Int64
	silent  bool
}

// parted is the first round in which the branches differ.
const parted = 1000

var network = chaintest.New("ancestry", proof.EmptyRoots(), 0)

func header(branch byte, round uint64) proof.Header {
	h := proof.Header{Network: network.Network.ID, Round: round}
	if round >= parted {
		h.Root[0] = branch
	}
	return h
}

func certify(h proof.Header) *netview.Round {
	certified, err := proof.NewVerifier(network.Network).VerifyVotes(network.Keys.Sign(h))
	if err != nil {
		panic(err)
	}
	return &netview.Round{Certified: certified}
}

func (w *world) Tip() *netview.Tip                 { return &w.tip }
func (w *world) Kept(number uint64) *netview.Round { return w.kept[number] }
func (w *world) Handovers() []proof.Handover       { return nil }

func newWorld(newest uint64) *world {
	w := &world{tip: netview.Tip{Newest: certify(header(0, newest))}, kept: map[uint64]*netview.Round{}}
	w.Table = New(network.Network, w, func(from uint64, count int, top *netview.Round) (headers []proof.Header, err error) {
		w.fetches.Add(1)
		if time.Sleep(time.Millisecond); w.silent {
			time.Sleep(10 * time.Second)
			return nil, errors.New("no replica answers")
		}
		for i := range uint64(count) {
			headers = append(headers, header(top.Header().Root[0], from+i))
		}
		return headers, nil
	})
	return w
}

func (w *world) want(t *testing.T, answer *netview.Round, held proof.Header) {
	t.Helper()
	if got, want := w.Await(t.Context(), held.Round, answer), shortHash(held); !bytes.Equal(got, want[:]) {
		t.Fatalf("round %d is %x, want %x", held.Round, got, want)
	}
}

const fiveYears = 5 * 365 * 24 * 60 * 60

func TestABlockIsFetchedOnceAndARoundOfAnyAgeIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(fiveYears)
		for _, from := range []uint64{blockRounds, fiveYears - 30*24*60*60} {
			for round := range uint64(blockRounds) {
				w.want(t, w.tip.Newest, header(0, from/blockRounds*blockRounds+round))
			}
		}
		if got := w.fetches.Load(); got != 3 { // one is the top's
			t.Errorf("%d fetches", got)
		}
		for _, held := range []uint64{0, fiveYears + 1, 1<<64 - 1} {
			if hash, fetched := w.Hash(held, w.tip.Newest); hash != nil || fetched != nil {
				t.Errorf("round %d is %x", held, hash)
			}
		}
	})
}

func TestRoundsThatTheGatewayHasSeenNeedNoFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(10)
		for range 300 {
			h := header(0, w.tip.Newest.Round()+1)
			h.Previous = w.tip.Newest.Header().Hash()
			w.tip.Newest = certify(h)
			w.kept[h.Round] = w.tip.Newest
		}
		w.Follow()
		w.want(t, w.tip.Newest, w.kept[11].Header())
		w.want(t, w.kept[200], w.kept[250].Header())
		if got := w.fetches.Load(); got != 0 {
			t.Errorf("%d fetches", got)
		}
	})
}

func TestTheRoundsBetweenFollowOnlyAHeldRoundThatIsClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(2040)
		for back, hashes := range map[uint64]uint64{0: 1, 1: 1, 2: 1, 3: 2, 32: 31, 33: 1} {
			var want []byte
			for i := range hashes {
				want = append(want, new(shortHash(header(0, 2040-back+i)))[:]...)
			}
			if got := w.Await(t.Context(), 2040-back, w.tip.Newest); !bytes.Equal(got, want) {
				t.Errorf("%d rounds back: got %x, want %x", back, got, want)
			}
		}
	})
}

// The gateway was cut off while the rest went back. The next round that it sees is its top's neighbour, or far beyond.
func TestAGatewayThatRanOnSpeaksForNoDroppedRound(t *testing.T) {
	for _, next := range []uint64{2001, 5000} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(2000)
			old := w.tip.Newest
			w.want(t, old, header(0, 1500))
			if hash := w.Await(t.Context(), 1500, certify(header(1, 1900))); hash != nil {
				t.Errorf("an answer from the other branch gets %x", hash)
			}
			w.want(t, certify(header(1, next)), header(1, 1500))
			if hash := w.Await(t.Context(), 1500, old); hash != nil {
				t.Errorf("an answer from the dropped branch gets %x", hash)
			}
		})
	}
}

func TestMissedRoundsCostOneFetchAndNoneOfWhatIsKnown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(2000)
		w.want(t, w.tip.Newest, header(0, 500))
		before := w.fetches.Load()
		w.want(t, certify(header(0, 9000)), header(0, 500))
		if got := w.fetches.Load() - before; got != 1 {
			t.Errorf("%d fetches", got)
		}
	})
}

func TestAnswersWaitBrieflyForSilentReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newWorld(fiveYears), time.Now()
		w.silent = true
		for range 100 {
			if hash := w.Await(t.Context(), 5, w.tip.Newest); hash != nil {
				t.Fatalf("got %x", hash)
			}
		}
		if waited := time.Since(began); waited != patience {
			t.Errorf("the answers waited for %v", waited)
		}
		for block := range uint64(1000) {
			w.Prepare(fiveYears - block*blockRounds)
		}
		if synctest.Wait(); w.fetches.Load() != maxFetching {
			t.Errorf("%d fetches are under way", w.fetches.Load())
		}
		time.Sleep(time.Minute)
	})
}

func TestOldRoundsAreRationedAndPushOutNoRecentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, recent := newWorld(fiveYears), header(0, fiveYears-10_000)
		w.want(t, w.tip.Newest, recent)
		const seconds = 200
		for i := range uint64(seconds * 1000) {
			w.Prepare(1 + i*blockRounds)
			time.Sleep(time.Millisecond)
		}
		if got := w.fetches.Load(); got > 2+(seconds+1)*spareRate || len(w.blocks) > 2+spareBlocks {
			t.Errorf("%d fetches, and %d blocks", got, len(w.blocks))
		}
		if hash, _ := w.Hash(recent.Round, w.tip.Newest); hash == nil {
			t.Error("the recent round is gone")
		}
		time.Sleep(time.Second)
	})
}

// BenchmarkHash is one answer's cost with the window full.
func BenchmarkHash(b *testing.B) {
	w := newWorld(fiveYears)
	const rounds = (window - 1) * blockRounds
	for i := range uint64(rounds) {
		w.put(header(0, fiveYears-i))
	}
	for i := uint64(0); b.Loop(); i++ {
		w.Hash(fiveYears-i*1_000_003%rounds, w.tip.Newest)
	}
}
