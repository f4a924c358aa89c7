package rollback

import (
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

var shardZero = []string{"aggregator-0-0", "aggregator-0-1", "aggregator-0-2"}

var everyOther = append(certifiers(1, 2, 3, 4, 5, 6), "aggregator-0-0", "aggregator-0-1", "aggregator-0-2", "gateway-0")

// startedWithin reports whether a node's logic runs after so long.
func (w *world) startedWithin(d time.Duration, name string) bool {
	w.Run(d)
	w.check(w.Err())
	return w.gate(name).Logic() != nil
}

// rivalChain has the world's rounds up to 6, and then others by the same committee.
func rivalChain() *chaintest.Chain {
	c := chaintest.New("vouch", proof.EmptyRoots(), 0)
	for range 4 {
		c.Idle()
	}
	c.HandOver(chaintest.NewKeys("second"))
	c.Idle()
	c.Add(c.Latest().Roots, 1)
	return c
}

// retiredChain goes on under the first committee, whose keys have retired.
func retiredChain() *chaintest.Chain {
	c := chaintest.New("vouch", proof.EmptyRoots(), 0)
	for range 30 {
		c.Idle()
	}
	return c
}

func TestAColdStartWaitsOnlyUntilAllHaveAnswered(t *testing.T) {
	w := newWorld(t)
	w.add(proven, w.latest(8), everyOther[:len(everyOther)-1]...)
	w.add(proven, w.latest(8), "certifier-0")
	if w.startedWithin(4*time.Second, "certifier-0") {
		t.Fatal("it did not wait for the gateway")
	}
	w.add(unproven, w.latest(9), "gateway-0")
	if !w.startedWithin(3*tickEvery, "certifier-0") {
		t.Fatal(w.gate("certifier-0").Held())
	}
	w.wantRunning("certifier-0", 9)
}

// Such peers know of no handover, and so have nothing against the liars'.
func TestLaggingPeersDoNotBackAForgedHandover(t *testing.T) {
	w := partWorld(t)
	forged := chaintest.New("vouch", proof.EmptyRoots(), 0)
	for range 20 {
		forged.Idle()
	}
	handover, _ := forged.HandOver(chaintest.NewKeys("strangers")).Handover()
	w.add(restored, w.latest(2), "certifier-0")
	w.addLiars(wire.Latest{Round: forged.Idle(), Handovers: []proof.Handover{handover}}, certifiers(1, 2)...)
	w.add(proven, w.latest(9), "certifier-5")
	w.add(proven, w.latest(3), certifiers(3, 4)...)
	if logic := w.logic("certifier-0"); logic != nil && logic.latest.Round.Header.Round > 9 {
		t.Fatal("it took the liars' handover")
	}
}

// The first to answer are liars, and honest peers that were cut off with the node while the committee changed.
func TestANodeHearsFiveCertifiersBeforeItTakesAHandover(t *testing.T) {
	forged := chaintest.New("vouch", proof.EmptyRoots(), 0)
	for range 20 {
		forged.Idle()
	}
	handover, _ := forged.HandOver(chaintest.NewKeys("strangers")).Handover()
	lie := wire.Latest{Round: forged.Idle(), Handovers: []proof.Handover{handover}}
	for name, first := range map[string]struct{ liars, lagging []string }{
		"certifier-0":    {[]string{"aggregator-0-1"}, []string{"aggregator-0-2"}},
		"aggregator-0-0": {certifiers(1, 2), certifiers(3, 4)},
	} {
		for _, s := range []standing{proven, restored} {
			w := partWorld(t)
			w.add(s, w.latest(2), name)
			gate := w.gate(name)
			answer := func(peers []string, latest wire.Latest) {
				for _, peer := range peers {
					from, _ := w.Roster.Node(peer)
					gate.Handle(from, &Answer{Nonce: gate.poll.nonce, Latest: latest, Proven: true, Live: true})
				}
			}
			answer(first.liars, lie)
			for _, peer := range first.lagging {
				if gate.poll != nil {
					answer([]string{peer}, w.latest(3))
				}
			}
			if logic := w.logic(name); logic != nil && len(logic.latest.Handovers) > 0 {
				t.Errorf("%s, with %q data, took the liars' handover", name, s)
			}
		}
	}
}

func TestTheOperatorsWordWaivesOnlyAnArchiveThatCannotBeRead(t *testing.T) {
	for _, down := range []bool{false, true} {
		w := newWorld(t)
		roots := *w.chain.Latest().Roots
		roots[0] = proof.Hash{1}
		w.chain.Add(&roots, 1) // so that the archive stores them
		w.useArchive()
		w.archive.SetDown(true)
		w.add(proven, w.latest(2), append(certifiers(0, 1, 2), "gateway-0")...)
		w.add(unproven, w.latest(2), certifiers(3, 4, 5, 6)...)
		w.add(restored, w.latest(2), replica)
		w.addLiars(w.latest(2), "aggregator-0-1", "aggregator-0-2")
		w.wantHeld(replica, "waits to read the newest round in the archive (")
		w.resume(replica, theArchive)
		late := w.AddChecker(3).Name
		w.archive.SetDown(down)
		w.wantHeld(replica, late+" did not answer yet")
		w.addMemory(late)
		w.wantRunning(replica, map[bool]uint64{false: 10, true: 2}[down])
	}
}

func TestThreeLiveCertifiersLetANodeInAtOnce(t *testing.T) {
	for _, name := range []string{"certifier-0", "aggregator-0-0"} {
		for live, want := range map[int]bool{2: false, 3: true} {
			w := partWorld(t)
			w.add(proven, w.latest(8), certifiers(1, 2, 3, 4, 5)...)
			w.wantRunning("certifier-1", 8)
			for _, peer := range certifiers(1, 2, 3)[:live] {
				w.gate(peer).logic.(*stub).latest = w.latest(9)
			}
			w.Run(time.Second)
			w.add(proven, w.latest(8), name)
			if got := w.startedWithin(tickEvery/2, name); got != want {
				t.Errorf("with %d live certifiers, %s started at once: %v", live, name, got)
			}
		}
	}
}

func TestOneHolderCanShowAHandoverThatTheCommitteeForgot(t *testing.T) {
	w := partWorld(t)
	w.add(proven, w.latest(2), certifiers(0, 1, 2, 3, 4, 5, 6)...)
	w.add(proven, w.latest(9), "aggregator-0-1")
	if got := w.wantRunning("certifier-0", 9).latest.Handovers; len(got) != 1 {
		t.Fatalf("it was told of %d handovers", len(got))
	}
}

func TestRetiredKeysShowNoLaterRound(t *testing.T) {
	forged := retiredChain().Latest()
	for _, handovers := range [][]proof.Handover{nil, newWorld(t).latest(9).Handovers} {
		for own, want := range map[int]uint64{2: 9, 9: 9} { // it may have missed the handover itself
			w := partWorld(t)
			w.addLiars(wire.Latest{Round: forged, Handovers: handovers}, "certifier-5", "certifier-6", "gateway-0")
			w.add(proven, w.latest(9), certifiers(1, 2, 3, 4)...)
			w.add(proven, w.latest(own), "certifier-0")
			w.wantRunning("certifier-0", want)
			w.wantRunning("certifier-1", want) // though the liars go on showing it
		}
	}
}

func (w *world) askVote(name string, block chain.Block) (passed bool) {
	logic := w.logic(name)
	logic.asked = nil
	sequencer, _ := w.Roster.Node("aggregator-0-0")
	w.gate(name).Handle(sequencer, &ballot.Prepare{Proposal: ballot.Proposal{Block: block}})
	w.gate(name).Handle(sequencer, &ballot.Commit{Prepared: ballot.Prepared{Block: block}})
	return len(logic.asked) > 0
}

func TestACertifierVotesForNothingUnderALateHoldersRound(t *testing.T) {
	w := partWorld(t)
	w.add(proven, w.latest(6), append(certifiers(0, 1, 2, 3, 4), shardZero...)...)
	rival := rivalChain().Latest().Block
	if !w.askVote("certifier-0", rival) {
		t.Fatal("it was not asked to vote for the next round")
	}
	w.add(unproven, w.latest(8), "gateway-0")
	w.wantRunning("certifier-0", 8)
	rivalChild := rival.Child(0, rival.Cut, rival.Roots, 0, nil)
	for _, block := range []chain.Block{rival, rivalChild, rivalChild.Child(0, rival.Cut, rival.Roots, 0, nil)} {
		if w.askVote("certifier-0", block) {
			t.Errorf("it was asked to vote for a rival round %d", block.Header.Round)
		}
	}
	if !w.askVote("certifier-0", w.chain.Rounds[8].Block) || !w.askVote("certifier-0", w.chain.Rounds[9].Block) {
		t.Error("it was not asked to vote for the holder's chain")
	}
}

func TestOnlyAForkByTheCommitteeInOfficeStopsACertifier(t *testing.T) {
	w := partWorld(t)
	w.add(proven, w.latest(8), append(certifiers(0, 1, 2, 3, 4, 5), shardZero...)...)
	w.wantRunning("certifier-0", 8)
	truth, retired := w.chain.Rounds, retiredChain().Rounds
	unsigned := truth[7].Checkpoint()
	unsigned.Time++
	for _, claim := range []*Fork{
		{truth[5].Checkpoint(), retired[5].Checkpoint()},
		{truth[7].Checkpoint(), retired[7].Checkpoint()},
		{truth[7].Checkpoint(), truth[8].Checkpoint()},
		{truth[6].Checkpoint(), truth[8].Checkpoint()},
		{truth[7].Checkpoint(), unsigned},
	} {
		w.Node("certifier-5").Env.Send("certifier-0", claim)
		if !w.askVote("certifier-0", truth[9].Block) {
			t.Fatalf("rounds %d and %d stopped it", claim.Ours.Round, claim.Theirs.Round)
		}
	}
	w.Node("certifier-5").Env.Send("certifier-0", &Fork{truth[7].Checkpoint(), rivalChain().Latest().Checkpoint()})
	if w.askVote("certifier-0", truth[9].Block) || w.askVote("certifier-1", truth[9].Block) {
		t.Fatal("it or its peer votes on after a fork")
	}
	for _, name := range certifiers(0, 1, 2, 3, 4, 5) {
		w.Node(name).Crash()
	}
	w.Node("certifier-0").Restart()
	if held := w.gate("certifier-0").Held(); !strings.Contains(held, "forked") {
		t.Fatalf("after a restart it says %q", held)
	}
}

func TestAWipeIsSeenWhateverItLeavesBehind(t *testing.T) {
	for _, name := range []string{"certifier-0", "aggregator-0-0"} {
		w := partWorld(t)
		w.add(proven, w.latest(2), name)
		n := w.Node(name)
		n.Kill()
		n.Disk = disk.NewMem()
		w.check(n.Disk.MkdirAll("history"))
		for _, stray := range []string{".keep", "ballot", "history/rounds"} {
			w.check(touch(n.Disk, stray))
		}
		n.Restart()
		if got := w.gate(name).standing; got != restored {
			t.Errorf("%s takes its data to be %q", name, got)
		}
	}
}

// archived returns an archive with all of the world's rounds.
func (w *world) archived() *buckettest.Memory {
	store := new(buckettest.Memory)
	a, err := archive.Claim(w.t.Context(), store, w.Network.ID)
	w.check(err)
	for i, round := range w.chain.Rounds[1:] {
		_, err := a.PutRounds(w.t.Context(), w.chain.Rounds[i].Header, []chain.Round{round})
		w.check(err)
	}
	return store
}

func TestTheArchivesNewestRoundIsFoundPastHandoversAndDamage(t *testing.T) {
	w := partWorld(t)
	store := w.archived()
	a, err := archive.Open(t.Context(), store, w.Network.ID)
	w.check(err)
	newest := func() uint64 {
		round, _, _ := newestRound(t.Context(), a, proof.NewVerifier(w.Network), 2)
		return round.Header.Round
	}
	if got := newest(); got != 9 {
		t.Fatalf("the newest round is %d", got)
	}
	last := slices.Max(store.Names("rounds/"))
	for _, damage := range []func([]byte) []byte{func(b []byte) []byte { return b[:len(b)-1] }, func(b []byte) []byte { return b[:3] }} {
		store.Tamper(last, damage)
		if got := newest(); got <= 2 {
			t.Fatalf("with a damaged end, nothing later than round %d is found", got)
		}
	}
	store.SetDown(true)
	if _, _, err := newestRound(t.Context(), a, proof.NewVerifier(w.Network), 2); err == nil {
		t.Fatal("an archive that is down was taken for an empty one")
	}
}

func TestARivalRoundIsReportedWhateverMessageBringsIt(t *testing.T) {
	rival := rivalChain().Latest()
	for _, m := range []any{
		&wire.Certified{Round: rival},
		&wire.Recent{Rounds: []chain.Round{rival}},
		&Answer{Latest: wire.Latest{Round: rival}},
		&certifier.Knowledge{Latest: &rival},
		&ballot.Commit{Prepared: ballot.Prepared{Block: newWorld(t).chain.Rounds[8].Block}, Certified: []chain.Round{rival}},
	} {
		w := partWorld(t)
		w.add(proven, w.latest(7), append(certifiers(0, 1, 2, 3, 4), shardZero...)...)
		w.wantRunning("certifier-0", 7)
		w.gate("certifier-0").Handle(w.Roster.Certifiers()[6], m)
		w.Run(time.Second)
		if w.gate("certifier-1").fork == nil {
			t.Errorf("the rival in a %T was not reported", m)
		}
	}
}
