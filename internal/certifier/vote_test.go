package certifier

import (
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func TestOnlyABallotsOwnerMayUseIt(t *testing.T) {
	r := newRig(t, Config{})
	idle := r.child(0)
	r.send(follower, r.prepareOf(idle))

	sameTerm := r.prepareOf(idle)
	sameTerm.Open = r.signOpen(1, 1, 1)
	r.send(follower, sameTerm)

	r.Run(ballot.LeaseTime)
	stolen, unsigned := r.signOpen(0, 2, 1), r.signOpen(1, 2, 1)
	unsigned.Ballot.Attempt++
	r.send(follower, &stolen, &unsigned)

	const noCandidate = "aggregator-1-2"
	r.send(noCandidate, new(ballot.SignOpen(r.epoch, proof.Ballot{Term: 2}, noCandidate, r.Keys[noCandidate])))
	if len(r.heard) > 0 {
		t.Fatalf("it answered %+v", r.heard[0])
	}
	r.prepare(idle)
	r.wantVote(idle)
}

func TestARefusalProvesTheHigherBallot(t *testing.T) {
	r := newRig(t, Config{})
	higher := r.signOpen(1, 2, 1)
	r.Run(ballot.LeaseTime)
	r.send(follower, &higher, &ballot.Renew{Yields: true})
	r.prepare(r.child(0))
	if beaten := want[ballot.Refusal](r).Beaten; beaten.Ballot != higher.Ballot || beaten.Verify(r.epoch, r.Roster) != nil {
		t.Fatalf("beaten by %+v", beaten)
	}
}

func TestAHeaderFromTheFutureIsRefused(t *testing.T) {
	r := newRig(t, Config{})
	r.Node(subject).ClockOffset = -ballot.MaxClockLead - time.Second
	r.prepare(r.child(0))
	r.wantRefusal("check the clocks")
}

// Every seat's clock is right, and the one that dated the genesis was an hour fast.
func TestAGenesisFromTheFutureDatesNoRoundAhead(t *testing.T) {
	r := newRig(t, Config{})
	for _, n := range r.Nodes() {
		n.ClockOffset = -time.Hour
	}
	genesis := r.Genesis
	r.prepare(genesis.Child(genesis.Header.Time, genesis.Cut, genesis.Roots, genesis.Header.Leaves, nil))
	if len(take[ballot.PrepareVote](r)) > 0 {
		t.Error("it voted for a round that is dated an hour ahead of its clock")
	}
}

func TestASequencerCannotEndAnEpochWithNoChangeOfCommittee(t *testing.T) {
	r := newRig(t, Config{Approved: func(uint32, proof.Committee) bool { return true }})
	propose := func() {
		parent, sitting := r.base.Block, r.epoch.Committee
		m := r.prepareOf(parent.Child(0, parent.Cut, parent.Roots, 0, &sitting))
		m.Proposal.Next = &sitting
		r.send(sequencer, m)
		r.wantRefusal("in office")
	}
	propose() // as the ballot's first header
	r.advance()
	propose() // and as a later one
}

func TestAnUnapprovedCommitteeIsRefused(t *testing.T) {
	r := newRig(t, Config{})
	propose := func(next proof.Committee) {
		m := r.prepareOf(r.Genesis.Child(0, r.Genesis.Cut, r.Genesis.Roots, 0, &next))
		m.Proposal.Next = &next
		r.send(sequencer, m)
	}
	propose(chaintest.NewKeys("usurpers").Committee())
	r.wantRefusal("has not approved")
	r.replaceSeat()
	propose(r.Roster.Committee())
	if want[ballot.PrepareVote](r).Approves != r.Roster.Committee().Hash() {
		t.Fatal("its vote does not say what it approves")
	}
}

func TestAHandoverThatWasCalledOffGetsNoVoteThoughItIsApproved(t *testing.T) {
	r := newRig(t, Config{Approved: func(uint32, proof.Committee) bool { return true }})
	sitting, _ := r.Roster.Node("certifier-6")
	r.Rekey(sitting.Name)
	next := r.Roster.Committee()
	r.Roster = r.Roster.Next()
	r.Roster.Reinstate(sitting)
	m := r.prepareOf(r.Genesis.Child(0, r.Genesis.Cut, r.Genesis.Roots, 0, &next))
	m.Proposal.Next = &next
	r.send(sequencer, m)
	r.wantRefusal("the roster does not ask for")
}

func TestAKeyThatNobodyCanSignForGetsNoSeat(t *testing.T) {
	r := newRig(t, Config{Approved: func(uint32, proof.Committee) bool { return true }})
	next := r.epoch.Committee
	next[6] = proof.PublicKey{2}
	m := r.prepareOf(r.Genesis.Child(0, r.Genesis.Cut, r.Genesis.Roots, 0, &next))
	m.Proposal.Next = &next
	r.send(sequencer, m)
	r.wantRefusal("nobody can sign")
}

// restart brings certifier 0 back among peers that know only what they were sent.
func (r *rig) restart() {
	r.Node(subject).Restart()
	r.Run(beat)
}

// Each answer is overheard as it leaves, and the power is cut in that instant.
func TestWhatWasSignedSurvivesAPowerLoss(t *testing.T) {
	r := newRig(t, Config{})
	r.Hook = func(p *simloop.Packet) {
		switch p.Message.(type) {
		case *ballot.Promised, *ballot.PrepareVote, *ballot.LockVote:
			image := p.From.Disk.Clone()
			image.Crash(r.Rand())
			r.After(beat/2, func() { p.From.Crash(); p.From.Disk = image })
		}
	}
	stale := r.prepareOf(r.child(0))
	r.openBallot(2)
	r.restart()
	r.send(sequencer, stale)
	if want[ballot.Refusal](r).Beaten == nil {
		t.Fatal("it forgot its promise")
	}

	first := r.child(0)
	r.send(sequencer, r.prepareOf(first), r.prepareOf(first)) // the repeat must wait for the same sync
	if len(take[ballot.PrepareVote](r)) != 2 {
		t.Fatal("it did not vote")
	}
	r.restart()
	r.prepare(r.child(0)) // dated later, so a rival
	wantNo[ballot.PrepareVote](r)

	r.advance()
	r.commit()
	want[ballot.LockVote](r)
	r.restart()
	r.heard = nil
	r.openBallot(3)
	if want[ballot.Promised](r).Lock.Rank() != r.base.Rank() {
		t.Fatal("it forgot its lock")
	}
}

func TestAFailedSyncStopsTheNodeUnsigned(t *testing.T) {
	r := newRig(t, Config{})
	r.Node(subject).Disk.FailSyncs(true)
	r.prepare(r.child(0))
	wantNo[ballot.PrepareVote](r)
	if r.Node(subject).Err == nil {
		t.Fatal("the node runs on")
	}
}

func TestItVotesOnAFullDisk(t *testing.T) {
	r := newRig(t, Config{})
	r.Node(subject).Disk.SetFull(true)
	idle := r.child(0)
	r.prepare(idle)
	r.wantVote(idle)
}

func TestItVotesOnlyAfterFourPeersHaveAnswered(t *testing.T) {
	r := newRig(t, Config{})
	var old []*Knowledge
	r.Hook = func(p *simloop.Packet) {
		if m, ok := p.Message.(*Knowledge); ok {
			old = append(old, m)
		}
	}
	r.restart()
	replayed := old[0]
	for seat := 4; seat < proof.CommitteeSize; seat++ {
		r.Cut(subject, roster.CertifierName(seat))
	}
	r.restart()
	r.send("certifier-4", replayed) // an answer to the last start
	r.Run(time.Second)

	idle := r.child(0)
	r.send(sequencer, r.prepareOf(idle), &fence.Ping{}, &wire.LatestRequest{ID: 7})
	if want[wire.Latest](r).ID != 7 || len(r.heard) > 0 || r.subject().Status().Ready {
		t.Fatalf("with three answers it is ready, or sent %+v", r.heard)
	}
	r.Heal()
	r.Run(inquireEvery + tickEvery)
	r.send(sequencer, r.prepareOf(idle), &fence.Ping{})
	r.wantVote(idle)
	want[fence.Pong](r)
}

func TestLostStateIsTakenFromPeers(t *testing.T) {
	for name, lose := range map[string]func(n *simloop.Node, backup *disk.Mem){
		"empty":    func(n *simloop.Node, _ *disk.Mem) { n.Disk = disk.NewMem() },
		"restored": func(n *simloop.Node, backup *disk.Mem) { n.Disk = backup },
		"damaged": func(n *simloop.Node, _ *disk.Mem) {
			f, _ := n.Disk.Open(ballotFile)
			size, _ := f.Size()
			_, _ = f.WriteAt(slices.Repeat([]byte{0x55}, int(size)), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			backup := r.Node(subject).Disk.Clone()
			r.openBallot(2)
			r.advance()
			claim := fence.SignClaim(r.Network.ID, r.Keys[shard1], 1, 9, 0, 0)
			for _, peer := range []string{subject, "certifier-1", "certifier-2", "certifier-3"} {
				r.Node(sequencer).Env.Send(peer, r.commitOf(r.base))
				r.Node(sequencer).Env.Send(peer, r.certified())
				r.Node(shard1).Env.Send(peer, &fence.Ask{Claim: claim})
			}
			r.Run(beat)
			// Two peers lie, with a ballot and a lock that nobody signed.
			r.Hook = func(p *simloop.Packet) {
				if m, ok := p.Clone().(*Knowledge); ok && (p.From.Name == "certifier-1" || p.From.Name == "certifier-2") {
					m.Open.Ballot.Attempt, m.Lock.Ballot.Attempt, m.Latest, m.Fence = 100, 100, nil, nil
					p.Message = m
				}
			}
			r.Node(subject).Crash()
			lose(r.Node(subject), backup)
			r.restart()

			c := r.subject()
			term, _ := c.registry.Claimed(1)
			if state := c.voter.State; state.Promise != r.open.Ballot || state.Lock.Rank() != r.base.Rank() || term != 9 {
				t.Fatalf("promise %v, lock %v, term %d", state.Promise, state.Lock.Rank(), term)
			}
			if status := c.Status(); !r.subject().CaughtUp() || status.Round != 1 {
				t.Fatalf("status %+v", status)
			}
		})
	}
}

// No peer has heard of the promise, the lock or the claim, so none could supply it.
func TestFlippedBitsInEveryCopyLoseNothing(t *testing.T) {
	r := newRig(t, Config{})
	r.openBallot(2)
	r.advance()
	r.commit()
	r.send(shard1, &fence.Ask{Claim: fence.SignClaim(r.Network.ID, r.Keys[shard1], 1, 9, 0, 0)})
	node := r.Node(subject)
	node.Crash()
	for _, name := range node.Disk.Files() {
		for page := int64(0); node.Disk.FlipBit(name, 8*page*disk.Align) == nil; page++ {
			for bit := range int64(10) {
				_ = node.Disk.FlipBit(name, 8*page*disk.Align+67*(bit+1)) // the page exists
			}
		}
	}
	r.restart()
	term, _ := r.subject().registry.Claimed(1)
	if state := r.subject().voter.State; state.Promise != r.open.Ballot || state.Lock.Rank() != r.base.Rank() || term != 9 {
		t.Fatalf("promise %v, lock %v, term %d", state.Promise, state.Lock.Rank(), term)
	}
}

func TestAForgedCertificateIsIgnored(t *testing.T) {
	r := newRig(t, Config{})
	r.advance()
	forged := r.certified()
	forged.Round.Certificate.Attempt++
	r.send(sequencer, forged, &wire.LatestRequest{})
	if want[wire.Latest](r).Round.Header != r.Genesis.Header {
		t.Fatal("it took the forgery")
	}
}

func TestTheLargestStateFitsItsFile(t *testing.T) {
	const huge = 1<<64 - 1
	r := newRig(t, Config{})
	r.advance()
	round := r.certified().Round
	round.Cut, round.Frontier, round.Next = proof.EvenCut(proof.Subtrees), make([]proof.Hash, 64), &r.epoch.Committee
	for i := range round.Cut {
		round.Cut[i].Shard, round.Cut[i].Position = 1<<16-1, proof.Position{Term: huge, Index: huge}
	}
	lock := &ballot.Prepared{Votes: make([]proof.Vote, proof.CommitteeSize), Block: round.Block, Next: round.Next}
	lock.Endorsement = &ballot.Endorsement{}
	for range ballot.MaxAncestors {
		lock.Ancestors = append(lock.Ancestors, round.Block)
	}
	if size := len(saved{State: ballot.State{Lock: lock}, Open: &r.open, Latest: &round}.encode()); size > ballotCapacity {
		t.Fatalf("%d bytes do not fit in %d", size, ballotCapacity)
	}
}

// FuzzMessages feeds a certifier whatever the wire would let a node send it. It
// must not crash, nor vote for a changed root without attestations.
func FuzzMessages(f *testing.F) {
	r := newRig(f, Config{})
	s := r.slice(0, r.entry(0, 1, 2))
	seeds := []any{s.entries[0], s.Parts[0], &r.open, r.prepareOf(r.child(0, s)), &wire.StepQuery{StepID: s.Parts[0].StepID}, &Inquiry{Epoch: 3}}
	r.advance(s)
	seeds = append(seeds, r.commitOf(r.base), r.certified(),
		&Knowledge{Nonce: r.subject().catchUp.nonce, Open: &r.open, Lock: &r.commitOf(r.base).Prepared, Latest: &r.certified().Round})
	for _, m := range seeds {
		head, bulk, err := wire.Encode(m)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(head, bulk)
	}
	f.Fuzz(func(t *testing.T, head, bulk []byte) {
		for _, name := range []string{sequencer, "certifier-1"} {
			from, _ := r.Roster.Node(name)
			m, err := wire.Decode(from.Role, head, bulk)
			if err != nil {
				continue
			}
			r := newRig(t, Config{})
			r.send(name, m)
			if p, ok := m.(*ballot.Prepare); ok && p.Proposal.Block.Header.Root != p.Proposal.Base.Block.Header.Root {
				wantNo[ballot.PrepareVote](r)
			}
			if err := r.Err(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// Checking what a peer knows takes the loop milliseconds, so a liar that could
// send it at will would hold up every vote.
func TestAPeerIsHeardOnceForEachInquiry(t *testing.T) {
	r := newRig(t, Config{})
	claim := fence.SignClaim(r.Network.ID, r.Keys[shard1], 1, 9, 0, 0)
	r.send("certifier-1", &Knowledge{Nonce: r.subject().catchUp.nonce, Fence: fence.Export{{Claim: claim}}})
	if term, _ := r.subject().registry.Claimed(1); term != 0 {
		t.Fatal("an answer that was not asked for was checked")
	}
}
