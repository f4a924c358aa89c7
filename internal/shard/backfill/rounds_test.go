package backfill

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/proof"
)

const (
	tick = 250 * time.Millisecond
	// longEpoch is many messages long, so no chain of parents reaches its end.
	longEpoch = 6 * wire.MaxRounds
)

// world has one new replica, with no peer and a network file that lists no handover.
// Seat 0 signed the first epoch with a key that has left the roster. Seats 3 and 4 lie.
type world struct {
	*simloop.World
	t         *testing.T
	chain     *chaintest.Chain
	listed    chaintest.Keys // in the roster
	handovers []proof.Handover
	bucket    buckettest.Memory
	recent    []chain.Round // of every honest seat
	keeper    *rounds.Keeper
}

func newWorld(t *testing.T) *world {
	w := &world{World: simloop.New(1, simloop.Options{Shards: 1, Replicas: 1}), t: t}
	for _, n := range w.Roster.Certifiers() {
		w.listed[n.Index] = w.Keys[n.Name]
	}
	w.chain = w.newChain()
	for range longEpoch {
		w.chain.Idle()
	}
	return w
}

func (w *world) newChain() *chaintest.Chain {
	c := chaintest.New("net", proof.EmptyRoots(), 0)
	c.Keys = w.listed
	c.Keys[0] = chaintest.Key("departing")
	c.Network.Committee = c.Keys.Committee()
	return c
}

// fork returns another first epoch, as long as the true one.
func (w *world) fork() *chaintest.Chain {
	c := w.newChain()
	c.Add(chaintest.NewTree(proof.Standard, []proof.Leaf{{Round: 1}}).Roots(), 1)
	for range longEpoch - 1 {
		c.Idle()
	}
	return c
}

func (w *world) handOver() {
	handover, _ := w.chain.HandOver(w.listed).Handover()
	w.handovers = append(w.handovers, handover)
	w.chain.Idle()
}

// archive stores a chain's rounds, given from the genesis on.
func (w *world) archive(all []chain.Round) {
	w.Roster.Archive = "archive"
	a, err := archive.Claim(w.t.Context(), &w.bucket, w.chain.Network.ID)
	for run := range slices.Chunk(all[1:], 50) {
		if err == nil {
			_, err = a.PutRounds(w.t.Context(), all[run[0].Header.Round-1].Header, run)
		}
	}
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) keepRecent(from int) {
	w.recent = w.chain.Rounds[from:]
}

// start runs the seats and the replica. The liars send lie ten times a second, and answer nothing.
func (w *world) start(lie func() any) {
	const name = "aggregator-0-0"
	for _, n := range w.Roster.Certifiers() {
		if n.Index == 3 || n.Index == 4 {
			liar := w.AddStub(n.Name, nil)
			loop.Every(liar.Env, 100*time.Millisecond, func() { liar.Env.Send(name, lie()) })
			continue
		}
		var self *simloop.Node
		var recent *kept.Rounds
		self = w.AddStub(n.Name, func(from roster.Node, m any) {
			switch m := m.(type) {
			case *wire.LatestRequest:
				self.Env.Send(from.Name, &wire.Latest{ID: m.ID, Round: w.chain.Latest(), Handovers: w.handovers})
			case *wire.RoundsRequest:
				recent.Serve(from, m)
			}
		})
		recent, _ = kept.OpenRounds(self.Env) // its disk is empty
		for _, round := range w.recent {
			recent.Add(round)
		}
	}
	w.Add(name, func(env loop.Env) (_ loop.Handler, err error) {
		env.Network, env.Shape = w.chain.Network, proof.Standard
		var r *Reader
		w.keeper, err = rounds.Open(env, rounds.Config{Genesis: w.chain.Rounds[0].Block, TickEvery: tick, Changed: func() { r.Advance() }, Damaged: func() {}})
		r = New(env, Config{Rounds: w.keeper, Open: func(string) (bucket.Bucket, error) { return &w.bucket, nil }})
		loop.Every(env, tick, func() {
			w.keeper.Tick()
			r.Advance()
		})
		return simloop.HandlerFunc(func(from roster.Node, m any) {
			if recent, ok := m.(*wire.Recent); ok {
				r.TakeRecent(from, recent)
			} else {
				w.keeper.Handle(from, m)
			}
		}), err
	})
}

// forgery is a liar's answer: the start of a fork, with a path that claims to lead to the newest round.
func (w *world) forgery() func() any {
	fork := w.fork()
	tie := w.chain.Consistency(2, w.chain.Latest().Header.Round)
	tie.From = fork.Rounds[2].Header
	return func() any { return &wire.Recent{Rounds: fork.Rounds[1:3], Tie: &tie} }
}

func (w *world) wantCaughtUp(within time.Duration) {
	w.t.Helper()
	last := w.chain.Latest().Header
	if !w.RunUntil(within, func() bool { return w.keeper.Latest().Header == last && w.keeper.Complete() }) || w.Err() != nil {
		w.t.Fatalf("after %v it is at round %d of %d: %v", within, w.keeper.Number(), last.Round, w.Err())
	}
}

func TestTheArchiveAloneGivesALongFinishedEpoch(t *testing.T) {
	w := newWorld(t)
	w.handOver()
	w.archive(w.chain.Rounds)
	w.start(w.forgery())
	w.wantCaughtUp(5 * time.Second)
}

func TestTheCertifiersAloneGiveALongFinishedEpoch(t *testing.T) {
	w := newWorld(t)
	w.handOver()
	w.keepRecent(1)
	w.start(w.forgery())
	w.wantCaughtUp(20 * time.Second)
}

func TestNoRoundIsStoredFromAnArchiveThatRetiredKeysForged(t *testing.T) {
	w := newWorld(t)
	w.handOver()
	w.archive(w.fork().Rounds)
	w.start(w.forgery())
	w.Run(5 * time.Second)
	if w.keeper.Number() != 0 || w.keeper.HeardOf() == 0 {
		t.Fatalf("it has stored %d rounds, and heard of %d", w.keeper.Number(), w.keeper.HeardOf())
	}
}

// The roster names seat 0's successor, and rounds have paused before the handover. The liars
// only repeat true rounds. The judge asks the seats about one at a time, and prefers the newest.
func TestLiarsDoNotHoldUpTheArchivesRoundsWhileASeatIsBeingReplaced(t *testing.T) {
	w := newWorld(t)
	w.archive(w.chain.Rounds)
	sent := 0
	w.start(func() any {
		sent++
		return &wire.Latest{Round: w.chain.Rounds[longEpoch/2+sent%(longEpoch/2)]}
	})
	w.wantCaughtUp(5 * time.Second)
}

func TestALiarWhoGivesOneRoundAtATimeDoesNotKeepTheArchiveUnread(t *testing.T) {
	w := newWorld(t)
	w.chain.Network.Committee, w.chain.Keys, w.chain.Rounds = w.listed.Committee(), w.listed, w.chain.Rounds[:1]
	for range longEpoch {
		w.chain.Idle()
	}
	w.archive(w.chain.Rounds)
	w.start(func() any { return &wire.Latest{Round: w.chain.Rounds[min(w.keeper.Number()+1, longEpoch)]} })
	w.wantCaughtUp(5 * time.Second)
}
