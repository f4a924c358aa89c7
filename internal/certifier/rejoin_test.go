package certifier

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/tenure"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/consensus/rosters"
	"keelstone.example/keelstone/internal/consensus/shardtest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// wipe starts certifier 0 on an empty disk, where it hears the briefings of so many peers, from seat 1. The
// rest vote on its admission, show it nothing but that they are intact, and brief it once reach is called. edit may change what each shows it.
func (r *rig) wipe(peers int, edit func(seat int, m *Knowledge)) (reach func()) {
	away := true
	r.Hook = func(p *simloop.Packet) {
		if m, ok := p.Clone().(*Knowledge); ok && p.To.Name == subject {
			from, _ := r.Roster.Node(p.From.Name)
			if p.Message = m; away && from.Index > peers {
				*m = Knowledge{Nonce: m.Nonce, Intact: true}
			} else if edit != nil {
				edit(from.Index, m)
			}
		}
	}
	r.data[0].Restore(r.Node(subject), nil)
	r.Run(time.Second)
	return func() {
		away = false
		r.Run(time.Second)
	}
}

// prepareAndLock takes certifier 0 through the next round.
func (r *rig) prepareAndLock() {
	r.prepare(r.child(0))
	r.advance()
	m := r.commitOf(r.base)
	m.Locked = r.votes(r.epoch.LockStatement(r.open.Ballot, r.base.Block.Header))
	r.send(sequencer, r.commitOf(r.base), m)
}

// signs lists the kinds of request that certifier 0 answers now. It is asked in a new ballot, and for a new term of shard 1.
func (r *rig) signs() (kinds []string) {
	r.heard = nil
	r.openBallot(r.open.Ballot.Attempt + 1)
	r.send(shard1, &fence.Ask{Claim: fence.SignClaim(r.Network.ID, r.Keys[shard1], 1, 100+r.open.Ballot.Attempt, 0, 0)})
	earlier, leased := r.Hook, false
	r.Hook = func(p *simloop.Packet) {
		_, grant := p.Message.(*tenure.Grant)
		if leased = leased || grant && p.From == r.Node(subject); earlier != nil {
			earlier(p)
		}
	}
	r.send("certifier-1", &tenure.Request{Instances: r.Roster.Instances(), Generation: r.View().Entry().Generation()})
	r.Hook = earlier
	for kind, does := range map[string]bool{
		"status": take[ballot.Promised](r) != nil, "grant": take[fence.Granted](r) != nil, "lease": leased,
		"confirmation": r.poller(roster.GatewayName(0))(1) != nil,
	} {
		if does {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

func (r *rig) wantSilence(when string) {
	r.t.Helper()
	if kinds := r.signs(); kinds != nil {
		r.t.Fatalf("%s, it signs: %v", when, kinds)
	}
}

func (r *rig) wantMember(when string) {
	r.t.Helper()
	if kinds := r.signs(); len(kinds) != 4 || !r.subject().seat.intact() {
		r.t.Fatalf("%s, it signs only %v, and is intact: %v", when, kinds, r.subject().seat.intact())
	}
}

func dropChain(p *simloop.Packet) {
	switch p.Message.(type) {
	case *rosters.Report, *wire.Counted:
		p.Drop = true
	}
}

// Replicas that were replaced, a moved seat's old instance, or a split that was called off may be all that it can hear.
func TestARestoredSeatSignsNothingUntilTheChainHasAdmittedItAfresh(t *testing.T) {
	r := newRig(t, Config{})
	r.wipe(6, nil)
	r.wantMember("after a wipe")
	first := r.View().Entry().Seats[0]

	r.Hook = dropChain
	r.data[0].Restore(r.Node(subject), r.Node(subject).Disk.Clone()) // which has the number that the entry lists
	r.Run(time.Minute)
	r.wantSilence("with no admission")
	r.Hook = nil
	r.Run(5 * time.Second)
	if r.wantMember("once it is admitted"); r.View().Entry().Seats[0].Number == first.Number {
		t.Fatal("it has the number that it found")
	}
}

func TestAWipedSeatSignsNothingUntilFiveIntactPeersHaveBriefedIt(t *testing.T) {
	r := newRig(t, Config{})
	reach := r.wipe(4, nil)
	r.Run(5 * time.Second)
	if r.wantSilence("with four briefings"); !slices.Equal(r.subject().Awaited(), []string{"certifier-5", "certifier-6"}) {
		t.Errorf("it says that it waits for %v", r.subject().Awaited())
	}
	reach()
	r.wantMember("with five")
	r.Hook = func(p *simloop.Packet) {
		if _, asks := p.Message.(*Inquiry); asks && p.From.Name == subject {
			t.Fatal("it still asks")
		}
	}
	r.Run(time.Second)
}

func TestOnlyAnIntactPeerThatHasInstalledItsAdmissionBriefsANewcomer(t *testing.T) {
	for name, spoil := range map[string]func(r *rig, peer *simloop.Node, data *shardtest.SeatData){
		"one lacks the entry": func(r *rig, peer *simloop.Node, _ *shardtest.SeatData) { peer.View = r.View() },
		"one is resumed": func(r *rig, peer *simloop.Node, data *shardtest.SeatData) {
			data.Doubtful, data.Word = true, []string{"the count"}
			peer.Restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			peer := r.Node("certifier-5")
			spoil(r, peer, &r.data[5])
			r.data[0].Restore(r.Node(subject), nil)
			r.Hook = func(p *simloop.Packet) {
				m, answers := p.Message.(*Knowledge)
				dropChain(p)
				p.Drop = p.Drop && p.To == peer || answers && m.Briefs != roster.Number{} && p.From.Name == "certifier-6"
			}
			if r.Run(5 * time.Second); !r.subject().seat.admitted() {
				t.Fatal("the script is wrong: it is not admitted")
			}
			r.wantSilence("with four other briefings")
		})
	}
}

// The peers that brief a newcomer may sign later, but not in a quorum with its former self.
func TestASeatSignsNothingInAGenerationThatItHasLeft(t *testing.T) {
	r := newRig(t, Config{})
	r.data[1].Restore(r.Node("certifier-1"), nil)
	r.Run(time.Second)
	r.heard = nil
	r.send(sequencer, &r.open, new(r.signOpen(0, 1, 5)))
	r.prepareAndLock()
	if len(r.heard) > 0 {
		t.Fatalf("it answers %T", r.heard[0])
	}
	r.openBallot(1) // the same number, in the new generation
	wantNo[ballot.Promised](r)
	r.openBallot(2)
	want[ballot.Promised](r)
}

func TestAProcessThatHasBeenReplacedSignsNothingAndBriefsNobody(t *testing.T) {
	r := newRig(t, Config{})
	r.data[0].ReadOnly = true // or it would ask for its seat back
	twin := r.Add(subject, func(env loop.Env) (loop.Handler, error) {
		return Start(env, Config{Standing: &shardtest.SeatData{Doubtful: true}})
	})
	r.Run(time.Second)
	twin.Kill()
	r.wantSilence("once another process is admitted")
	r.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*Knowledge); ok && p.From.Name == subject && (m.Intact || m.Member || m.Briefs != roster.Number{}) {
			t.Fatal("it briefs a newcomer")
		}
	}
	r.data[1].Restore(r.Node("certifier-1"), nil)
	r.Run(time.Second)
}

func TestASnapshotFromBeforeItsSeatChangedHandsJoinsAfresh(t *testing.T) {
	r := newRig(t, Config{})
	n := r.Node(subject)
	snapshot := n.Disk.Clone()
	r.wipe(6, nil)
	n.Crash()
	n.Disk, r.Hook = snapshot, dropChain
	r.restart()
	r.Run(time.Second)
	r.wantSilence("on data that only looks intact")
	r.Hook = nil
	r.Run(5 * time.Second)
	r.wantMember("once it is admitted")
}

// The entry lies beside the data folder. An older one may lack a move, or a generation in which the seat has briefed a peer.
func TestAnOldEntryBesideIntactDataSignsNothing(t *testing.T) {
	r := newRig(t, Config{})
	n, before := r.Node(subject), r.View()
	r.data[1].Restore(r.Node("certifier-1"), nil)
	r.Run(time.Second)
	n.Crash()
	n.View, r.Hook = before, dropChain
	for range 2 { // the second start finds what the first has stored
		r.restart()
		r.Run(time.Second)
		r.wantSilence("on an old entry")
	}
	r.Hook = nil
	n.Offer(&r.View().Chain)
	r.Run(time.Second)
	r.wantMember("once it has the entry again")
}

// showing has certifier 0's only peer with some state be seat 5, of the five that it hears.
func showing(edit func(*Knowledge)) func(int, *Knowledge) {
	return func(seat int, m *Knowledge) {
		if seat == 5 {
			edit(m)
		}
	}
}

func TestANewcomerTakesTheLockOfOnePeerWhoeverEndorsedIt(t *testing.T) {
	for _, moved := range []bool{false, true} {
		r := newRig(t, Config{})
		p, first := r.pipeline()
		lock := &r.commitOf(p).Prepared
		if moved {
			r.Rekey(sequencer)
		}
		r.wipe(5, showing(func(m *Knowledge) { m.Lock, m.Latest = lock, &first }))
		r.Run(2 * time.Second) // in which it waits for the next round
		if got := r.poller(roster.GatewayName(0))(1); !slices.Equal(got, []uint64{2}) {
			t.Errorf("its sequencer has moved: %v, and it confirms %v", moved, got)
		}
	}
}

func TestANewcomerCountsNoPeerWhoseLockOrPromiseItCannotTake(t *testing.T) {
	for name, show := range map[string]func(r *rig, m *Knowledge){
		"a lock with no ancestors": func(r *rig, m *Knowledge) {
			p, _ := r.pipeline()
			p.Ancestors = nil
			m.Lock = &r.commitOf(p).Prepared
		},
		"a promise with no proof": func(_ *rig, m *Knowledge) { m.Promise.Ballot = proof.Ballot{Term: 7, Attempt: 1} },
		"a floor":                 func(_ *rig, m *Knowledge) { m.Floor = ballot.Rank{Ballot: proof.Ballot{Term: 1}, Round: 1} },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			var shown Knowledge
			show(r, &shown)
			reach := r.wipe(5, showing(func(m *Knowledge) { m.Lock, m.Promise, m.Floor = shown.Lock, shown.Promise, shown.Floor }))
			r.wantSilence("with four other briefings")
			reach()
			r.wantMember("with five")
		})
	}
}

func TestANewcomerTakesAPromiseOnItsProofOrOnThreePeersWord(t *testing.T) {
	for _, proven := range []bool{true, false} {
		r := newRig(t, Config{})
		open := r.signOpen(0, 1, 9)
		r.wipe(5, func(seat int, m *Knowledge) {
			if proven && seat == 5 {
				m.Promise, m.Open = open.Promise(), &open
			} else if !proven && seat > 2 {
				m.Promise = open.Promise()
			}
		})
		r.openBallot(8)
		r.openBallot(9)
		wantNo[ballot.Promised](r)
		r.openBallot(10)
		want[ballot.Promised](r)
	}
}

// Its former self may have voted in ballot 9 of the old generation, whichever it hears of first.
func TestANewcomerSignsForNeitherOfTwoPromisesWithOneNumber(t *testing.T) {
	for _, holder := range []int{1, 5} {
		r := newRig(t, Config{})
		old := r.signOpen(0, 1, 9)
		r.wipe(5, func(seat int, m *Knowledge) {
			if m.Briefs == (roster.Number{}) {
				return
			}
			open := ballot.SignOpen(r.epoch.In(m.Generation), old.Ballot, sequencer, r.Keys[sequencer])
			if seat == holder {
				open = old
			}
			m.Promise, m.Open = open.Promise(), &open
		})
		r.openBallot(9)
		wantNo[ballot.Promised](r)
		r.openBallot(10)
		want[ballot.Promised](r)
	}
}

func (r *rig) marked() fence.Export {
	claim := fence.SignClaim(r.Network.ID, r.Keys[shard1], 1, 1, 0, 0)
	return fence.Export{{Claim: claim, Mark: fence.SignMark(r.Network.ID, r.Keys[shard1], claim, 7, proof.Hash{1})}}
}

func TestACertifierThatHasLostOnlyItsMarksHasLostState(t *testing.T) {
	for name, lose := range map[string]func(disk.FS) error{
		"removed": func(files disk.FS) error { return files.Remove(fence.File) },
		"emptied": func(files disk.FS) error {
			return disk.Replace(files, fence.File, func(disk.File) error { return nil })
		},
		"damaged": func(files disk.FS) error {
			return disk.Replace(files, fence.File, func(f disk.File) error {
				_, err := f.WriteAt([]byte(strings.Repeat("\x00\x00\x00\x01", disk.Align)), 0)
				return err
			})
		},
	} {
		r := newRig(t, Config{})
		n := r.Node(subject)
		if _, err := StoredLatest(n.Env); err != nil {
			t.Fatal(err)
		}
		if err := lose(n.Env.FS); err != nil {
			t.Fatal(err)
		}
		if _, err := StoredLatest(n.Env); !errors.Is(err, ErrLost) {
			t.Errorf("with its marks %s: %v", name, err)
		}
	}
}

// Were it intact, a restart would count it as a seat that never had the mark.
func TestAWipedSeatIsNotIntactWhileAMarkIsOnlyHearsay(t *testing.T) {
	r := newRig(t, Config{})
	reach := r.wipe(5, func(seat int, m *Knowledge) {
		if seat > 3 {
			m.Fence = r.marked()
		}
	})
	if term, _ := r.subject().registry.Claimed(1); term != 1 || r.data[0].Intact() {
		t.Fatalf("it holds term %d, and is intact with a mark that is not on its disk: %v", term, r.data[0].Intact())
	}
	if len(r.poller(roster.GatewayName(0))(1)) == 0 {
		t.Error("a shard that is down keeps it from confirming")
	}
	reach()
	r.subject().askPeers()
	if r.Run(inquireEvery); !r.data[0].Intact() {
		t.Fatal("it is not intact, though three peers vouch for the mark")
	}
}

func TestAllThatANewcomerTookIsOnItsDiskBeforeItIsCalledIntact(t *testing.T) {
	for term := range uint64(2) { // with no mark, it has only the ballot file to wait for
		cutPowerAtTheStamp(t, term)
	}
}

func cutPowerAtTheStamp(t *testing.T, claimed uint64) {
	r := newRig(t, Config{})
	r.JobTime = simloop.Span{Min: beat, Max: 4 * beat}
	p, first := r.pipeline()
	lock, n := &r.commitOf(p).Prepared, r.Node(subject)
	var image *disk.Mem
	r.data[0].Stamped = func() {
		image = n.Disk.Clone()
		image.Crash(nil)
	}
	r.wipe(6, func(_ int, m *Knowledge) {
		if m.Briefs != (roster.Number{}) {
			m.Lock, m.Latest, m.Fence = lock, &first, r.marked()[:claimed]
		}
	})
	if !r.RunUntil(5*time.Second, r.data[0].Intact) {
		t.Fatal("it does not rejoin")
	}
	r.Isolate(subject)
	n.Crash()
	n.Disk = image
	r.restart()
	c := r.subject()
	if term, _ := c.registry.Claimed(1); term != claimed || c.Lock().Rank() != lock.Rank() || !c.seat.intact() {
		t.Fatalf("after a power cut it has term %d and lock %v, and is a member: %v", term, c.Lock().Rank(), c.seat.member())
	}
}

func TestTheOperatorsWordLetsAWipedSeatConfirmNothing(t *testing.T) {
	r := newRig(t, Config{})
	r.Node("certifier-5").Kill()
	r.Node("certifier-6").Kill()
	r.wipe(4, nil)
	r.wantSilence("beside two dead seats")
	r.data[0].Word = []string{"the count"}
	r.Run(time.Second)
	poll := r.poller(roster.GatewayName(0))
	if got := poll(1); got != nil || r.data[0].Intact() {
		t.Fatalf("it signs %v, and is intact: %v", got, r.data[0].Intact())
	}
	r.openBallot(9)
	r.prepareAndLock()
	if r.Run(time.Second); poll(1) == nil || !r.subject().seat.intact() {
		t.Fatal("it has locked a new round, and signs nothing")
	}
}

func TestAResumedSeatKeepsItsSeatIfItsAdmissionIsChosenAfterAll(t *testing.T) {
	r := newRig(t, Config{})
	r.Hook = dropChain
	r.data[0].Restore(r.Node(subject), nil)
	r.Run(time.Second)
	asked := roster.NewAdmission(r.Network.ID, r.View().Entry(), 0, r.subject().seat.number, r.Keys[subject])
	r.data[0].Word = []string{"the count"}
	r.Run(time.Second)
	next, err := r.View().Next(r.Network.ID, asked)
	if err != nil {
		t.Fatal(err)
	}
	r.Publish(r.Choose(r.View(), next))
	r.Run(time.Second)
	r.openBallot(9)
	want[ballot.Promised](r)
}

// A shard that is suspended must accept nothing, though one of the five that stored that is wiped.
func TestAWipedSeatCountsNoPeerWhoseSuspensionItLacks(t *testing.T) {
	for showing, want := range map[int]struct{ counted, suspended bool }{0: {true, false}, 2: {false, false}, 3: {true, true}} {
		r := newRig(t, Config{})
		r.wipe(6, func(seat int, m *Knowledge) {
			if seat >= roster.Seats-showing {
				m.Suspended = fence.Suspension{Roster: r.Roster.Version, Shards: []uint16{1}}
			}
		})
		seat := r.subject()
		if counted, suspended := seat.mayVote(), seat.registry.Suspended().Covers(r.Roster.Version, 1); counted != want.counted || suspended != want.suspended {
			t.Errorf("with %d peers that show a suspension, it votes: %v, and has suspended the shard: %v", showing, counted, suspended)
		}
	}
}

func TestACertifierThatHasLostItsVotesOnTheRosterHasLostState(t *testing.T) {
	r := newRig(t, Config{})
	env := r.Node(subject).Env
	if err := errors.Join(env.FS.Remove(rosters.File), env.FS.Remove(rosters.SpareFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := StoredLatest(env); !errors.Is(err, ErrLost) {
		t.Fatal(err)
	}
}
