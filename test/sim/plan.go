package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/shardlog"
	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/proof"
)

// mode says who may lie or lose state.
type mode string

const (
	// calm has no faults at all, so nothing excuses a delay.
	calm mode = "calm"
	// sickly has no liars, and no faults but slow machines or lasting cuts, one at a time.
	sickly mode = "sick-machines"
	// pair lets two fixed certifiers lie, lose state or be replaced.
	pair mode = "faulty-pair"
	// rolling has no liars, and any certifier may lose state, two at a time.
	rolling mode = "rolling-loss"
	// third has two liars and a third certifier that is restored from backups.
	third mode = "two-liars-and-a-restored-certifier"
	// twoFaced has two liars, and a sequencer that lies too.
	twoFaced mode = "two-faced-sequencer"
)

// plan is the shape of one run.
type plan struct {
	mode              mode
	shards, replicas  int
	sequencerReplicas int // at the start
	shape             proof.Shape
	genesis           genesis.Generated
	store             leafstore.Options
	log               shardlog.Config
	minOutline        int64
	maxRate, minStep  int

	roundLength, certifyDelay, certifyTimeout time.Duration
	latency, jobTime                          simloop.Span

	suspects  ballot.Seats // may lie; their votes are added to every tally
	replayers ballot.Seats // those of them that lie with true statements
	restored  int          // the third faulty seat, in that mode

	stormTime, faultGap, sendGap time.Duration
	crowdAt                      time.Duration // if set, when enough clients come at once for a round to be built in parallel
	hotSubtrees                  int           // most states fall in this many subtrees

	story func(*run) // if set, these faults take the place of the storm's

	agents    bool // the certifiers' keys are in agents
	provesAll bool // no accepted spend may end at its deadline with no proof
	messages  bool // log them
}

func oneOf[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func either[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}

func newPlan(seed uint64) plan {
	const ms, us = time.Millisecond, time.Microsecond
	rng := rand.New(rand.NewPCG(seed, 0x706c616e))
	p := plan{
		mode:     oneOf(rng, pair, pair, pair, pair, pair, pair, rolling, rolling, third, twoFaced),
		shards:   oneOf(rng, 1, 1, 1, 2, 2, 3),
		replicas: oneOf(rng, 3, 3, 3, 3, 3, 3, 5, 5, 1),
		shape: oneOf(rng, proof.Standard,
			proof.Shape{TagBits: 1, Capacities: [4]int{1, 2, 1, 2}},
			proof.Shape{TagBits: 3, Capacities: [4]int{2, 3, 2, 4}},
			proof.Shape{TagBits: 5, Capacities: [4]int{4, 5, 7, 8}}),
		genesis: genesis.Generated{Leaves: oneOf[uint64](rng, 0, 0, 40, 600), Seed: seed},
		store:   leafstore.Tiny,
		log: shardlog.Config{
			SegmentBytes: oneOf[int64](rng, 16<<10, 32<<10, 64<<10),
			TailBytes:    oneOf[int64](rng, 1, 32<<10, 1<<20),
			CacheBytes:   oneOf[int64](rng, 1, 16<<10, 1<<20),
		},
		maxRate:        oneOf(rng, 0, 0, 0, 40),
		minOutline:     []int64{0, 1, 1, 1, 4 << 10}[seed%5],
		minStep:        []int{0, 1, 1, 3}[seed%4],
		roundLength:    oneOf(rng, time.Second, time.Second, time.Second, time.Second, 500*ms),
		certifyDelay:   oneOf(rng, 0, 0, 0, 300*ms, 1500*ms, 1500*ms, 3000*ms),
		certifyTimeout: oneOf(rng, 0, 0, 2500*ms),
		latency:        simloop.Span{Min: 100 * us, Max: oneOf(rng, ms, ms, 5*ms, 20*ms)},
		jobTime:        simloop.Span{Min: 10 * us, Max: oneOf(rng, ms, ms, 4*ms, 10*ms)},
		stormTime:      time.Duration(12+rng.IntN(19)) * time.Second,
		faultGap:       oneOf(rng, 500*ms, 1000*ms, 2000*ms, 3000*ms),
		sendGap:        oneOf(rng, 150*ms, 300*ms, 600*ms),
		hotSubtrees:    oneOf(rng, 2, 6, 20),
	}
	if rng.IntN(50) == 0 || seed/themeSeeds*themeSeeds == Calm {
		p.mode = calm
	}
	if seed/themeSeeds*themeSeeds == Replays {
		p.mode, p.replicas = pair, max(p.replicas, 3)
	}
	if seed/themeSeeds*themeSeeds == Sick || seed/themeSeeds*themeSeeds == SickCheckers || seed/themeSeeds*themeSeeds == LastingCuts {
		p.mode, p.replicas, p.maxRate = sickly, max(p.replicas, 3), 0
	}
	if seed/themeSeeds*themeSeeds == HeldRounds {
		p.mode, p.replicas, p.stormTime = sickly, max(p.replicas, 3), p.stormTime+8*time.Second
	}
	if seed/themeSeeds*themeSeeds == Forgeries || seed/themeSeeds*themeSeeds == ForgedLicences {
		p.mode = twoFaced
	}
	if seed/themeSeeds*themeSeeds == PowerCuts {
		p.mode, p.certifyDelay = pair, oneOf(rng, 0, 1500*ms, 3000*ms)
	}
	if theme := seed / themeSeeds * themeSeeds; theme == Restarts || theme == PowerCuts { // only the sequencer's record makes a third faulty certifier safe, and that may be lost
		p.mode, p.roundLength = either(p.mode == rolling, rolling, pair), oneOf(rng, 500*ms, 500*ms, time.Second)
		p.stormTime, p.faultGap = p.stormTime+40*p.roundLength, 2*p.faultGap
	}
	if seed/themeSeeds*themeSeeds == RetiredKeys { // long enough for four seats or more to be replaced
		p.mode, p.roundLength, p.certifyDelay, p.faultGap = pair, 500*ms, min(p.certifyDelay, 300*ms), min(p.faultGap, time.Second)
		p.stormTime += 20 * time.Second
	}
	if seed/themeSeeds*themeSeeds == LastingCuts {
		p.stormTime += 15 * time.Second
	}
	if theme := seed / themeSeeds * themeSeeds; theme == LyingReplicas || theme == FalseEntries || theme == FalseLeaders {
		p.mode, p.replicas = pair, max(p.replicas, 3)
	}
	if seed/themeSeeds*themeSeeds == OutdatedSequencers {
		p.planOutdatedSequencer()
	}
	if theme := seed / themeSeeds * themeSeeds; theme == MovedSeats || theme == RestoredApprovers {
		p.planMovedSeat()
	}
	if seed/themeSeeds*themeSeeds == PartedSeats {
		p.planPartedSeats()
	}
	switch seed / themeSeeds * themeSeeds {
	case UnmarkedSteps:
		p.planUnmarkedSteps()
	case MissedRosters:
		p.planMissedRosters()
	case ColdStarts:
		p.planColdStart(seed)
	case Switches:
		p.planSwitches(seed)
	case FalseSwitches:
		p.planFalseSwitches(seed)
	case Doubts:
		p.planDoubts(seed)
	}
	if seed/themeSeeds*themeSeeds == LoneLocks {
		p.planLoneLock(seed)
	}
	if seed/themeSeeds*themeSeeds == ResumedSeats {
		p.planResumedSeats(seed)
	}
	if seed/themeSeeds*themeSeeds == DeadShards {
		p.mode, p.shards, p.provesAll = pair, max(p.shards, 2), true
		p.stormTime += 10 * time.Second
	}
	if seed/themeSeeds*themeSeeds == OldCopies { // the theme brings its own hidden fault
		p.mode = rolling
	}
	if theme := seed / themeSeeds * themeSeeds; theme == RestoredSeats || theme == ForgottenRecords || theme == ChangingCandidates {
		p.mode, p.replicas, p.faultGap = third, 3, 3*time.Second
	}
	if seed/themeSeeds*themeSeeds == Doublings {
		p.mode, p.stormTime = oneOf(rng, pair, pair, rolling), p.stormTime+10*time.Second
	}
	if seed/themeSeeds*themeSeeds == Duels {
		p.mode = oneOf(rng, pair, rolling, third)
	}
	if seed/themeSeeds*themeSeeds == DestroyedShards {
		p.mode, p.shards, p.certifyDelay, p.roundLength = sickly, oneOf(rng, 3, 3, 4), 0, time.Second
	}
	if seed/themeSeeds*themeSeeds == LostSites {
		p.mode, p.replicas, p.maxRate = oneOf(rng, sickly, sickly, sickly, pair), max(p.replicas, 3), 0
		p.shards, p.stormTime = 1+rng.IntN(4), p.stormTime+5*time.Second
	}
	p.planQuorumTheme(seed)
	if s := storyOf(seed); s.plan != nil {
		s.plan(&p, seed)
	}
	p.sequencerReplicas = p.replicas
	if seed/themeSeeds*themeSeeds == Growth {
		p.replicas, p.sequencerReplicas = 3, oneOf(rng, 3, 3, 5)
	}
	p.store.LagRounds = oneOf(rng, 1, 4, 4, 12)
	seats := rng.Perm(proof.CommitteeSize)
	if p.mode != rolling {
		p.suspects.Add(seats[0])
		p.suspects.Add(seats[1])
	}
	p.restored = seats[2]
	switch n := rng.IntN(200); {
	case n < 4:
		p.stormTime *= 4
	case n < 6:
		p.crowdAt = time.Duration(4+rng.IntN(8)) * time.Second
	}
	if p.mode != rolling && p.mode != calm && p.mode != sickly && (rng.IntN(3) == 0 || seed/themeSeeds*themeSeeds == Replays) {
		p.replayers.Add(seats[0])
		p.replayers.Add(seats[rng.IntN(2)])
	}
	return p
}

// minority is how many of a shard's replicas may be without a marked entry. It
// does not rise as the shard grows, since older entries are on fewer.
func (p *plan) minority(shard uint16) int {
	return either(shard == 0, p.sequencerReplicas, p.replicas) / 2
}

func (p *plan) count(counts map[string]int) {
	counts["shape/"+string(p.mode)]++
	counts[fmt.Sprintf("shape/%d-shards", p.shards)]++
	counts[fmt.Sprintf("shape/%d-replicas", p.replicas)]++
	if p.certifyDelay > 0 {
		counts["shape/certify-delay"]++
	}
	if p.crowdAt > 0 {
		counts["shape/one-large-round"]++
	}
	if p.genesis.Leaves > 0 {
		counts["shape/generated-genesis"]++
	}
}
