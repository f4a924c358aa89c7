package crew

import (
	"maps"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

const rigShards = 48

// rig is the crew of seat 0, whose checkers report unless they are down.
type rig struct {
	*simloop.World
	crew  *Crew
	keys  map[string]proof.PublicKey
	down  map[string]bool
	short map[string][]uint16
}

func newRig(checkers int) *rig {
	r := &rig{World: simloop.New(1, simloop.Options{Shards: rigShards}), keys: map[string]proof.PublicKey{}, down: map[string]bool{}}
	r.short = map[string][]uint16{}
	for i := range checkers {
		r.keys[r.AddChecker(0).Name] = proof.PublicKey{byte(i + 1)}
	}
	env := r.AddStub(roster.CertifierName(0), nil).Env
	r.crew = Start(env, func() map[string]proof.PublicKey { return r.keys })
	r.crew.Follow(check.Brief{}, chain.Block{Header: r.Genesis.Header})
	loop.Every(env, check.ReportEvery, func() {
		for _, n := range r.Roster.Checkers(0) {
			if !r.down[n.Name] {
				r.crew.Handle(n, &check.Report{Key: r.keys[n.Name], Short: r.short[n.Name]})
			}
		}
		r.crew.Tick()
	})
	r.Run(2 * time.Second)
	return r
}

func (r *rig) ask(shard int, m wire.Echo) string {
	return r.crew.Answer(roster.NewNode(roster.Aggregator, uint16(shard), 0), &m).Checker
}

func (r *rig) routes() (to []string) {
	for shard := range rigShards {
		to = append(to, r.ask(shard, wire.Echo{}))
	}
	return to
}

// loads returns how many shards each checker that has any has, in order.
func (r *rig) loads() []int {
	counts := map[string]int{}
	for _, to := range r.routes() {
		counts[to]++
	}
	return slices.Sorted(maps.Values(counts))
}

func TestOnlyADeadCheckersShardsMoveAndTheyComeBack(t *testing.T) {
	r := newRig(6)
	home := r.routes()
	if got := r.loads(); !slices.Equal(got, []int{8, 8, 8, 8, 8, 8}) {
		t.Fatalf("the checkers have %v shards", got)
	}
	dead := r.Roster.Checkers(0)[2]
	r.down[dead.Name] = true
	r.crew.Handle(dead, &wire.Disconnected{})
	for shard, to := range r.routes() {
		if to == dead.Name || to != home[shard] && home[shard] != dead.Name {
			t.Errorf("shard %d went from %s to %s", shard, home[shard], to)
		}
	}
	if got := r.loads(); !slices.Equal(got, []int{9, 9, 10, 10, 10}) {
		t.Errorf("the others have %v shards", got)
	}
	r.down[dead.Name] = false
	r.Run(time.Second)
	if slices.Contains(r.routes(), dead.Name) {
		t.Error("a checker that has only just come back has shards")
	}
	r.Run(2 * time.Second)
	if !slices.Equal(r.routes(), home) {
		t.Error("the shards did not come back")
	}
}

func TestAVoterChecksForItselfOnlyWithNoCheckerApproved(t *testing.T) {
	r := newRig(1)
	r.down["checker-0-0"] = true
	r.Run(time.Second)
	if to := r.ask(0, wire.Echo{}); to != "checker-0-0" {
		t.Errorf("after a short silence the shard goes to %q", to)
	}
	r.Run(2 * time.Second)
	if to := r.ask(0, wire.Echo{}); to != "" {
		t.Errorf("with its only checker gone the shard goes to %q", to)
	}
	clear(r.keys)
	r.Run(time.Second)
	if to := r.ask(0, wire.Echo{}); to != "certifier-0" {
		t.Errorf("with none approved the shard goes to %q", to)
	}
}

// keepComplaining has shard 0's leader complain of the slow checkers for d. It
// returns the shard's moves, and how long it was with a slow one.
func (r *rig) keepComplaining(d, lag time.Duration, slow func(name string) bool) (moves int, suffered time.Duration) {
	const pulse = 125 * time.Millisecond
	to := r.ask(0, wire.Echo{})
	for range d / pulse {
		echo := wire.Echo{}
		if slow(to) {
			echo.Laggard, echo.Lag = to, lag
			suffered += pulse
		}
		if next := r.ask(0, echo); next != to {
			to, moves = next, moves+1
		}
		r.Run(pulse)
	}
	return moves, suffered
}

func TestAShardFindsTheOneCheckerThatWorks(t *testing.T) {
	for lag, most := range map[time.Duration]time.Duration{time.Second: 2 * time.Second, 200 * time.Millisecond: 4 * time.Second} {
		_, suffered := newRig(3).keepComplaining(9*time.Second, lag, func(name string) bool { return name != "checker-0-2" })
		if suffered > most {
			t.Errorf("with a lag of %v it took %v", lag, suffered)
		}
	}
}

func TestAShardThatFindsEveryCheckerSlowSeldomMoves(t *testing.T) {
	if moves, _ := newRig(6).keepComplaining(10*time.Minute, time.Second, func(string) bool { return true }); moves > 60 {
		t.Errorf("it moved %d times in ten minutes", moves)
	}
}

func TestAShardLeavesACheckerThatIsShortOfDiskUnlessAllAre(t *testing.T) {
	r := newRig(2)
	home := r.ask(0, wire.Echo{})
	r.short[home] = []uint16{0}
	r.Run(time.Second)
	replica := roster.NewNode(roster.Aggregator, 0, 0)
	other := r.crew.Answer(replica, &wire.Echo{})
	if other.Checker == home || other.Checker == "" || other.Full {
		t.Fatalf("%s is short of disk, and the shard is told %+v", home, other)
	}
	r.short[other.Checker] = []uint16{0}
	r.Run(time.Second)
	if answer := r.crew.Answer(replica, &wire.Echo{}); answer.Checker == "" || !answer.Full {
		t.Fatalf("both are short of disk, and the shard is told %+v", answer)
	}
}
