package kept

import (
	"bytes"
	"errors"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/attest"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// seat is what a certifier or a checker keeps, and what it last answered.
type seat struct {
	*simloop.World
	t      *testing.T
	node   *simloop.Node
	asker  roster.Node
	rounds *Rounds
	slices *Slices
	answer any
}

func newSeat(t *testing.T, seed uint64) *seat {
	s := &seat{World: simloop.New(seed, simloop.Options{Shards: 1}), t: t}
	s.Roster.Archive = "somewhere"
	s.node = s.AddStub("certifier-0", nil)
	s.asker, _ = s.Roster.Node(s.AddStub("aggregator-0-0", func(_ roster.Node, m any) { s.answer = m }).Name)
	s.start()
	return s
}

func (s *seat) start() {
	s.node.Kill()
	s.node.Restart()
	env := s.node.Env
	env.FS = disk.Guard(s.node.Disk, env.Log)
	var errRounds, errSlices error
	s.rounds, errRounds = OpenRounds(env)
	s.slices, errSlices = OpenSlices(env, nothingStashed)
	if err := errors.Join(errRounds, errSlices); err != nil {
		s.t.Fatal(err)
	}
	s.Run(time.Second)
}

// spendsOf fills a few blocks.
func spendsOf(round uint64) []byte {
	var spend proof.Spend
	spend[proof.SpendSourceOffset] = byte(round)
	return bytes.Repeat(spend[:], 40)
}

// keep reports whether the seat has attested the round's slice.
func (s *seat) keep(round uint64) (saved bool) {
	s.rounds.Add(chain.Round{Block: chain.Block{Header: proof.Header{Round: round}, Frontier: make([]proof.Hash, bits.OnesCount64(round))}})
	if s.slices.Takes(0, false) {
		step := Step{Fact: attest.Fact{Round: round, After: proof.Hash{1}, Added: 40}, Spends: [][]byte{spendsOf(round)}}
		s.slices.Save([]Step{step}, false, func(ok bool) { saved = ok })
	}
	s.Run(time.Second)
	return saved
}

func (s *seat) page(round uint64) (*Page, bool) {
	s.answer = nil
	s.slices.Handle(s.asker, &Request{Round: round, After: proof.Hash{1}})
	s.Run(time.Second)
	page, ok := s.answer.(*Page)
	return page, ok
}

func TestFailedReadsOfWhatIsKeptLoseNothing(t *testing.T) {
	for seed := range uint64(12) {
		s, rng := newSeat(t, seed), rand.New(rand.NewPCG(seed, 0))
		for round := uint64(1); round <= 20; round++ {
			if !s.keep(round) {
				t.Fatalf("seed %d: round %d is not kept", seed, round)
			}
		}
		oneIn, salt := []uint32{1, 2, 5, 30}[seed%4], rng.Uint32()
		s.node.Disk.FailReads(func(name string, offset int64) bool {
			return disk.Checksum(salt+uint32(offset), []byte(name))>>8%oneIn == 0
		})
		for round := uint64(1); round <= 20; round++ {
			if page, answered := s.page(round); answered && page.Total > 0 && !bytes.Equal(page.Spends, spendsOf(round)) {
				t.Fatalf("seed %d: it says that it has %d spends of round %d", seed, page.Total, round)
			}
		}
		last := uint64(20)
		for range rng.IntN(6) {
			if !s.node.Up() || rng.IntN(2) == 0 {
				s.start()
			}
			if s.keep(last + 1) {
				last++
			}
		}
		s.node.Disk.FailReads(nil)
		s.start()
		for round := uint64(1); round <= last; round++ {
			if page, answered := s.page(round); !answered || !bytes.Equal(page.Spends, spendsOf(round)) {
				t.Fatalf("seed %d: the spends of round %d are gone", seed, round)
			}
		}
		for round := uint64(1); round <= 20; round++ {
			s.rounds.Serve(s.asker, &wire.RoundsRequest{From: round, Count: 1})
			s.Run(time.Second)
			if got, ok := s.answer.(*wire.Recent); !ok || len(got.Rounds) == 0 || got.Rounds[0].Header.Round != round {
				t.Fatalf("seed %d: round %d is gone", seed, round)
			}
		}
	}
}
