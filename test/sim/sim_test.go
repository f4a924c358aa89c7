package sim

import (
	"flag"
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"keelstone.example/keelstone/test/quick"
)

var seeds = flag.Uint64("seeds", 40, "how many seeds to run, and a quarter as many of each theme")

// regressions are seeds that once failed. A change to the product can take a
// seed elsewhere, so test/planted also puts the commoner bugs back.
var regressions = map[uint64]string{
	17:      "a certifier stopped on a full disk at a handover",
	31:      "a round that met a full disk was dropped",
	37:      "the log was trimmed past a follower that was copying a tree",
	443:     "a copy waited for ever for a range that had been split off",
	708:     "the only copy of a round met a full disk",
	891:     "a leader skipped rounds that the spends behind its split could not spare",
	1540:    "a slice that was spoiled on its way was kept through every ballot",
	1639:    "the rounds behind one that met a full disk were dropped",
	1675:    "a leader cut off from the sequencer handed over too late",
	2132:    "a good read after a failed sync panicked",
	3014:    "two damaged rounds took turns to be fetched, and neither was",
	3206:    "a leader that reloaded its tree forgot its unmarked entries",
	3963:    "one large batch overdrew the rate",
	4541:    "a failed handover was tried again too late",
	4693:    "a leader that could not store rounds kept the lead",
	5472:    "a leader cut off from the sequencer was elected again",
	9856:    "a replica rebuilt in mid-split lacked the range that was given away",
	15314:   "a backlog needs over 30 s at the configured rate",
	30133:   "every child gave up its copy for a round that none had reached",
	31001:   "a leader cut off from the sequencer missed rounds until it noticed",
	43895:   "a replica kept copying from lost peers, though its own disk would serve",
	60527:   "a copy waited for rounds that only a new leader could announce",
	73384:   "a replica that had reloaded its tree was ready too soon",
	97222:   "a leader far behind the certified rounds kept the lead, and admitted spends",
	138371:  "the only replica with the last entry waited for a round that no peer had reached",
	140920:  "a flipped bit in its handovers made a certifier forget its lock",
	142685:  "a replica with a damaged entry chased the start of its peers' logs",
	157923:  "a read after a failed sync was taken for damage",
	161285:  "a shard would not give its child leaves from before its own birth",
	2011403: "clients that came back after a refusal got less than the configured rate",
	2024747: "a certifier cleared a past leader's bad spends one refusal at a time",
	2030299: "a read that began before a split found its range dropped",

	LastingCuts + 68:   "a leader that had gone deaf held up the election after it",
	124007000031:       "a leader whose log went on from a rival branch at a certified cut could give no trace",
	Sick + 2:           "a follower with a slow disk took its own lag for a sick leader's, and took over",
	Sick + 798:         "a sequencer that sickened while both followers rested kept the lead",
	Restarts + 1129:    "a restarted shard came back without the range that it had just given away",
	Restarts + 920004:  "a burst of costly spends shut the door for many seconds",
	Restarts + 2138:    "the whole committee lost power, and forgot the round that restarted shard 0",
	Restarts + 48:      "a liar told the certifiers of a handover whose round only replicas had, and the operator sequenced in the old epoch",
	Restarts + 134:     "a suspension under an earlier roster was counted",
	FailedAttempts + 4: "a new shard's replica went by its own empty log for pending, before the split was certified",
	Forgeries + 12:     "the simulation's own forger looked for a follower in a shard that it had made up",
	30039652:           "a leader that was catching up made a proof from a round without roots",
	70000006:           "steps lost while the committee was down had rounds skipped once it was back",
	90000396:           "a shard that fell before the committee came back was blamed for the rounds between",
	9070300062:         "a slice that was kept for a new ballot was not offered in it",
	15070000020:        "a leader skipped round after round while certification was slow",
	1000011239:         "a shard was booked rounds ahead because the committee was short",
	18000000099:        "a run that was left under a mount point passed for the archive, which was labelled there",
	5000001871:         "liars kept rounds going without a shard, beside a certifier that was cut off",
	13000500054:        "only the new replicas knew the round that restarted their shard, so no seat heeded a candidate",
	13000600063:        "the operator announced a handover before it had stored it, and a power cut took the round",
	31000600051:        "a client waited past its deadline for a shard that had no leader and stood still",
	21000002006:        "a sequencer that was cut off from a shard's followers kept the lease",
	23000000011:        "a client waited for a silent replica, and then for the seats",
	38000000030:        "a leader at its configured rate sent no absence proofs",
	54000000392:        "a leader that had just restarted took the rounds for paused",
	38008100076:        "the first of two requests for a state took the carried proof away from the second",
	38008100085:        "a second request for a state ended unknown, though the seats had carried its proof",
	63000000123:        "a leader went on offering a split that was called off, and accepted spends expired",
	63000000695:        "the same offer stopped all rounds for 20 s",

	Agents + 264: "a seat took the signatures of one height's votes for the next height's",

	4101947: "the checker did not count receipts from a leader that died before its answers",
}

func pass(t *testing.T, seed uint64) Result {
	t.Helper()
	result := Run(seed, nil, false)
	if result.Check != "" {
		t.Fatalf("%s: %s\nreplay it with: go run ./test/sim/simulate -replay %d", result.Check, result.Detail, seed)
	}
	return result
}

func TestSeeds(t *testing.T) {
	for seed := uint64(1); seed <= quick.AtMost(4, *seeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := pass(t, seed); result.Counts["shape/"+string(twoFaced)] == 0 && result.Counts["seen/proofs"] == 0 {
				t.Fatal("no proof was checked")
			}
		})
	}
}

func TestThemes(t *testing.T) {
	for first := range themes {
		for seed := first + 1; seed <= first+quick.AtMost(1, *seeds/4); seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				pass(t, seed)
			})
		}
	}
}

func TestRegressions(t *testing.T) {
	quick.Skip(t)
	for seed, bug := range regressions {
		t.Run(fmt.Sprint(seed, " ", bug), func(t *testing.T) {
			t.Parallel()
			pass(t, seed)
		})
	}
}

func TestASeedReplaysOnAnyNumberOfProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	replayed := []uint64{1, 2, 3, 4, Replays + 1, Replays + 2, Restarts + 1}
	for _, seed := range replayed[:quick.AtMost(1, len(replayed))] {
		runtime.GOMAXPROCS(1)
		first := Run(seed, nil, false)
		runtime.GOMAXPROCS(8)
		var log strings.Builder
		if again := Run(seed, &log, false); !reflect.DeepEqual(again, first) || log.Len() == 0 {
			t.Fatalf("seed %d gave %+v, and then %+v with %d bytes of logs", seed, first, again, log.Len())
		}
	}
}
