package rosters

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func TestAnAdmissionCountsInNineMessageDelays(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	const delay = 10 * time.Millisecond
	r.Latency, r.JobTime = simloop.Span{Min: delay, Max: delay}, simloop.Span{}
	r.Run(time.Second)
	r.petition(roster.NewAdmission(r.Network.ID, r.View().Entry(), 0, roster.Number{1}, r.hosts[0].Key))
	// Request, backing, status, proposal, prepare, lock, commit, installed, and the word to the other nodes.
	if !r.RunUntil(9*delay, func() bool { return r.replica.View.Height() == 2 }) {
		t.Fatal("the replica has not been told")
	}
}

func TestAnyTwoSeatsMayBeDown(t *testing.T) {
	for down := range roster.Seats {
		r := newRig(t, uint64(down), roster.Seats)
		r.hosts[down].Kill()
		r.hosts[(down+1)%roster.Seats].Kill()
		r.petition(r.archive("a"), (down+2)%roster.Seats) // which passes it on
		r.await(3*time.Second, "the change", hasArchive("a"))
		r.hosts[down].Restart()
		r.await(100*time.Millisecond, "the seat that missed it", hasArchive("a"))
	}
}

func TestThreeSeatsDownPauseTheChain(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	r.hosts[0].Kill()
	r.hosts[1].Kill()
	r.hosts[2].lose(disk.NewMem(), r.View())
	r.petition(r.archive("a"))
	r.stays(time.Minute, "two seats are down and one is wiped")
	r.hosts[0].Restart()
	r.await(15*time.Second, "the rejoin, and the change", hasArchive("a"))
}

func TestOneOfTwoRacingChangesIsChosen(t *testing.T) {
	for seed := range uint64(10) {
		r := newRig(t, seed, roster.Seats)
		r.petition(r.archive("a"), 0, 1, 2)
		r.petition(r.archive("b"), 3, 4, 5, 6)
		r.await(time.Second, "either", func(v *roster.View) bool { return v.Height() == 2 })
		r.stays(10*time.Second, "the other change is outdated")
	}
}

func (r *rig) configure(edit func(seat int, cfg *Config)) {
	for seat, h := range r.hosts {
		edit(seat, &h.cfg)
		h.Restart()
	}
}

func TestAChangeWaitsForFiveApprovalsThroughRestarts(t *testing.T) {
	r, approvals := newRig(t, 1, roster.Seats), 4
	r.configure(func(seat int, cfg *Config) {
		cfg.Keep = func(c *roster.Change) { cfg.Kept = c }
		cfg.Approves = func(_, _ *roster.View) error {
			if seat >= approvals {
				return ErrUnapproved
			}
			return nil
		}
	})
	r.petition(r.archive("a"))
	r.stays(30*time.Second, "only four have approved")
	if len(r.signed[1].statuses) > 0 || r.rulings[0].Refusal != "" || !r.rulings[6].Unapproved {
		t.Fatalf("there are %d statuses, and rulings %q and %q", len(r.signed[1].statuses), r.rulings[0].Refusal, r.rulings[6].Refusal)
	}
	r.configure(func(int, *Config) {})
	approvals++
	r.await(5*time.Second, "the change", hasArchive("a"))
	if r.Run(time.Second); r.hosts[0].cfg.Kept != nil {
		t.Error("the change is still kept")
	}
}

func TestASeatHasNoSayInItsOwnReplacement(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	r.hosts[5].Kill()
	r.hosts[6].Kill()
	r.petition(r.change(r.View(), func(next *roster.Roster) { next.Rekey(r.hosts[0].Name, public(keyOf("new"))) }))
	r.stays(30*time.Second, "four seats would be left")
}

func TestAdmissionsArePaced(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	for range admissionsAtOnce {
		r.hosts[0].lose(disk.NewMem(), r.View())
		r.await(2*time.Second, "a rejoin", anyView)
	}
	r.hosts[0].lose(disk.NewMem(), r.View())
	r.stays(admissionEvery-6*time.Second, "the seat has just rejoined three times")
	r.await(10*time.Second, "the fourth rejoin", anyView)
}

// The rig fails if a seat signs while its entry does not list it.
func TestAReplacedIncarnationSignsNothingMore(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	h := r.hosts[0]
	r.petition(roster.NewAdmission(r.Network.ID, r.View().Entry(), 0, roster.Number{1}, h.Key))
	r.await(3*time.Second, "another process's admission", func(v *roster.View) bool { return v.Height() == 2 })
	r.petition(r.archive("a"))
	r.await(3*time.Second, "the change", hasArchive("a"))
}

func TestASeatSignsOnlyWhatItHasSynced(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	r.JobTime.Max = 50 * time.Millisecond
	r.fate = func(p *simloop.Packet) {
		m, ok := p.Message.(*Report)
		if !ok || m.Status == nil {
			return
		}
		env := p.From.Env
		env.FS = p.From.Disk.Clone()
		env.FS.(*disk.Mem).Crash(r.Rand())
		f, err := openFile(env, nil)
		if err != nil || f.synced.Promise < m.Status.Ballot || m.Prepared != nil && f.synced.Prepared.Ballot < m.Prepared.Ballot || f.synced.lockedIn() < m.Status.Locked {
			t.Fatalf("%s has signed what a power cut would make it forget (%v)", p.From.Name, err)
		}
	}
	r.petition(r.archive("a"))
	r.await(5*time.Second, "the change", hasArchive("a"))
}

// Its folder has gone back, and its data has not.
func TestASeatDoesNotVoteAgainAtAHeightThatItHasPassed(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	first, h := r.View(), r.hosts[0]
	rival := r.archive("rival")
	for _, place := range []string{"a", "b"} {
		r.petition(r.archive(place))
		r.await(time.Second, "a change", hasArchive(place))
	}
	r.fate = func(p *simloop.Packet) { p.Drop = p.To == h.Node && p.From != r.operator }
	h.View = first
	h.Restart()
	r.petition(rival, 0)
	if r.Run(time.Second); r.rulings[0].Refusal != errNoVote.Error() {
		t.Fatalf("its ruling is %q", r.rulings[0].Refusal)
	}
}

func TestAnEntryCountsOnlyOnceFiveHaveInstalledIt(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	r.fate = func(p *simloop.Packet) {
		m, ok := p.Message.(*Report)
		to, _ := roster.ParseName(p.To.Name)
		p.Drop = ok && to.Index >= 4 && (m.Commit != nil || m.Chain != nil)
	}
	r.petition(r.archive("a"))
	r.Run(10 * time.Second)
	if v := r.View(); v.Height() != 2 || v.Counts() || r.replica.View.Height() != 1 {
		t.Fatalf("the seats are at entry %d, which counts: %v. The replica is at %d", v.Height(), v.Counts(), r.replica.View.Height())
	}
	r.fate = nil
	r.await(3*time.Second, "the fifth", hasArchive("a"))
}

func TestTwoLiarsOpenNoBallot(t *testing.T) {
	r := newRig(t, 1, honest)
	e := electionAfter(r.Network.ID, r.View())
	for liar := uint8(honest); liar < roster.Seats; liar++ {
		n := r.Node(roster.CertifierName(int(liar)))
		n.Env.Send(r.hosts[0].Name, &Report{Height: 1, Counts: true, Votes: e.votes(&state{Promise: 99}, liar, n.Key)})
	}
	if r.Run(5 * time.Second); r.hosts[0].seat.Promise != 0 {
		t.Fatalf("a seat is in ballot %d", r.hosts[0].seat.Promise)
	}
}

func TestARotationGoesBeforeAThiefsRosters(t *testing.T) {
	r, key := newRig(t, 1, roster.Seats), keyOf("new")
	r.Latency = simloop.Span{Min: time.Millisecond, Max: time.Millisecond}
	r.petition(roster.NewRotation(r.Network.ID, r.View().Entry().Operator, key))
	r.petition(r.archive("loot"))
	r.await(time.Second, "the rotation", func(v *roster.View) bool { return v.Entry().Operator == proof.PublicKey(public(key)) })
	if r.stays(10*time.Second, "its key is replaced"); r.View().Roster.Archive != "" {
		t.Fatal("the thief's roster was chosen")
	}
}

// A network of an earlier release has only rosters, and a seat may have missed the last.
func TestTheFirstEntryHasTheNewestRoster(t *testing.T) {
	for behind := range roster.Seats {
		r := newRig(t, uint64(behind), roster.Seats)
		clear(r.signed)
		newer := r.Roster.Next()
		newer.Archive = "newer"
		for seat, h := range r.hosts {
			own := newer
			if seat < behind {
				own = r.Roster
			}
			signed, _ := own.Sign(r.Network.ID, r.Keys[roster.OperatorName])
			h.View = roster.Unchained(own, signed)
			h.Restart()
		}
		r.await(3*time.Second, fmt.Sprint("entry 1, with ", behind, " seats behind"), func(v *roster.View) bool {
			return v.Height() == 1 && v.Entry().Generation() == 0 && (v.Roster.Archive == "newer" || behind >= proof.Quorum)
		})
	}
}

func TestLostVotesAreNoticed(t *testing.T) {
	h := newRig(t, 1, 1).hosts[0]
	if Lost(h.Disk) || !Lost(disk.NewMem()) {
		t.Fatal("only a seat that has started has the file")
	}
}

func TestARejoinDoesNotWaitForTheNewcomersOwnTurn(t *testing.T) {
	for seat := range roster.Seats {
		r := newRig(t, 1, roster.Seats)
		r.hosts[seat].lose(disk.NewMem(), r.View())
		r.await(firstTimeout/2, "the rejoin", anyView)
	}
}

// All seven ask, as after every folder was copied. Their operators then resume them.
func TestRequestsOfResumedSeatsAreDropped(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	for _, h := range r.hosts {
		h.lose(h.Disk, h.View)
	}
	r.Run(time.Second)
	for _, h := range r.hosts {
		h.member = true
	}
	r.Run(time.Second)
	r.petition(r.archive("a"))
	r.await(20*time.Second, "the change", hasArchive("a"))
}

// An earlier release published a replacement before it was approved, and the network was upgraded just then.
func TestTheFirstEntryGivesAnUnapprovedNewcomerNoVote(t *testing.T) {
	r, approved := newRig(t, 1, roster.Seats), false
	clear(r.signed)
	newcomer, replacing := r.hosts[2], r.Roster.Next()
	newcomer.Key, newcomer.member = keyOf("new"), false
	replacing.Rekey(newcomer.Name, public(newcomer.Key))
	signed, _ := replacing.Sign(r.Network.ID, r.Keys[roster.OperatorName])
	r.configure(func(seat int, cfg *Config) {
		r.hosts[seat].View = roster.Unchained(replacing, signed)
		cfg.Approves = func(_, next *roster.View) error {
			if next.Entry().Link && !approved {
				return ErrUnapproved
			}
			return nil
		}
	})
	r.Run(5 * time.Second)
	r.petition(r.change(r.hosts[0].View, func(next *roster.Roster) { next.Archive = "a" }))
	r.Run(5 * time.Second)
	if v := r.hosts[0].View; v.Roster.Archive != "a" || v.Entry().Committee() != r.Network.Committee || !v.Entry().Seats[2].Vacant() {
		t.Fatalf("the entry is %+v", v.Entry())
	}
	approved = true
	r.await(5*time.Second, "its admission", func(v *roster.View) bool { return v.Entry().Committee() == replacing.Committee() })
}

// Otherwise a liar could leave them in ever longer ballots, through which the next true request would have to wait.
func TestBallotsStopOnceNobodyAsks(t *testing.T) {
	r := newRig(t, 1, honest)
	liar := r.Node(roster.CertifierName(honest))
	ask := roster.NewAdmission(r.Network.ID, r.View().Entry(), honest, roster.Number{1}, liar.Key)
	r.fate = func(p *simloop.Packet) {
		m, ok := p.Message.(*Report)
		p.Drop = ok && m.Proposal != nil
	}
	for _, m := range []*Report{{Height: 1, Counts: true, Backs: []proof.Hash{ask.ID()}, Request: &ask}, {Height: 1, Counts: true}} {
		for _, h := range r.hosts {
			liar.Env.Send(h.Name, m)
		}
		r.Run(firstTimeout / 2)
	}
	if r.Run(time.Minute); r.hosts[0].seat.Promise != 1 {
		t.Fatalf("a seat is in ballot %d", r.hosts[0].seat.Promise)
	}
	r.fate = nil
	r.petition(r.archive("a"))
	r.await(2*firstTimeout, "the next request", hasArchive("a"))
}

func TestASeatRejoinsOnlyIfBothFilesOfVotesAreLost(t *testing.T) {
	r := newRig(t, 1, roster.Seats)
	h := r.hosts[0]
	spoil := func(name string) {
		if err := errors.Join(h.Disk.SpoilSector(name, 0), h.Disk.SpoilSector(name, disk.Align)); err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{File, SpareFile, File} {
		spoil(name)
		if h.Restart(); h.Err != nil || !h.member {
			t.Fatalf("after damage to %s alone, it is no member: %v", name, h.Err)
		}
	}
	spoil(File)
	spoil(SpareFile)
	if h.Restart(); !disk.CannotTell(h.Err) || Lost(h.Disk) {
		t.Fatalf("votes that may only be out of reach were given up: %v", h.Err)
	}
	h.Err = errors.Join(h.Disk.Remove(File), h.Disk.Remove(SpareFile))
	if h.member = false; !Lost(h.Disk) {
		t.Fatal("the loss of both files went unnoticed")
	}
	h.Restart()
	r.await(time.Second, "the rejoin", func(v *roster.View) bool { return v.Entry().Generation() > 0 })
}
