package fence

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// committee is seven registries, and replicas that the test speaks for.
type committee struct {
	*simloop.World
	t          testing.TB
	registries [roster.Seats]*Registry
	inactive   bool
	tails      [3]Tail // see tell
	hear       func(from roster.Node, m any)
}

func newCommittee(t testing.TB, shards int) *committee {
	c := &committee{World: simloop.New(1, simloop.Options{Shards: shards}), t: t}
	for seat, n := range c.Roster.Certifiers() {
		c.Add(n.Name, func(env loop.Env) (loop.Handler, error) {
			r, err := OpenRegistry(env)
			c.registries[seat] = r
			if err == nil && !c.inactive {
				r.Activate()
			}
			return simloop.HandlerFunc(func(from roster.Node, m any) { r.Handle(from, m) }), err
		})
	}
	for _, n := range c.Roster.Aggregators() {
		c.AddStub(n.Name, func(from roster.Node, m any) {
			if _, hint := m.(*wire.Disconnected); !hint {
				c.hear(from, m)
			}
		})
	}
	return c
}

func (c *committee) seat(i int) *simloop.Node { return c.Node(roster.CertifierName(i)) }

func (c *committee) claim(term uint64, replica uint8, nonce uint64) Claim {
	return SignClaim(c.Network.ID, c.Keys[roster.AggregatorName(0, int(replica))], 0, term, replica, nonce)
}

// tipAt is that of the log which the tests mark. All its entries are of one term, and have a digest of zeros.
func tipAt(term, index uint64) (tip Tip) {
	if index > MaxChain {
		return Tip{Term: term, Index: index, Link: proof.Hash{1}}
	}
	for range index {
		tip = tip.Next(term, proof.Hash{})
	}
	return tip
}

// newMarker returns a leader's, whose log is that one up to an index.
func newMarker(env loop.Env, claim Claim, last uint64) *Marker {
	m := NewMarker(env, claim, tipAt(claim.Term, 1))
	for range last - 1 {
		m.Extend(proof.Hash{})
	}
	return m
}

func (c *committee) note(claim Claim, index uint64) *Note {
	n := c.bareNote(claim, tipAt(claim.Term, index))
	n.Chain.Digests = make([]byte, int(min(index, MaxChain))*digestSize)
	return n
}

// bareNote comes with no chain.
func (c *committee) bareNote(claim Claim, tip Tip) *Note {
	return &Note{Claim: claim, Mark: SignMark(c.Network.ID, c.Keys[claim.Owner()], claim, tip.Index, tip.Link), Acks: []Ack{c.ackOf(claim, (claim.Replica+1)%3, tip)}}
}

func (c *committee) ack(claim Claim, replica uint8, index uint64) Ack {
	return c.ackOf(claim, replica, tipAt(claim.Term, index))
}

func (c *committee) ackOf(claim Claim, replica uint8, tip Tip) Ack {
	return SignAck(c.Network.ID, c.Keys[Signer(claim.Shard, replica)], claim.Shard, replica, tip.Position(), tip.Link)
}

// noted is a seat's answer that it has the mark of shard 0's log at a position.
func (c *committee) noted(seat int, term, index uint64) *Noted {
	return SignNoted(c.Network.ID, c.seat(seat).Key, 0, uint8(seat), tipAt(term, index), 0)
}

// call sends m to a seat, and returns its answer, or nil, the moment it arrives.
func (c *committee) call(from string, seat int, m any) (answer any) {
	c.hear = func(_ roster.Node, m any) { answer = m }
	c.Node(from).Env.Send(roster.CertifierName(seat), m)
	c.RunUntil(time.Second, func() bool { return answer != nil })
	return answer
}

func (c *committee) wantGrant(claim Claim, mark Mark) {
	c.t.Helper()
	if g, ok := c.call(claim.Owner(), 0, &Ask{Claim: claim}).(*Granted); !ok || g.Mark != mark || !g.Grant.valid(c.Network.ID, c.Roster, claim, g.Generation) {
		c.t.Fatalf("the claim to term %d got %+v", claim.Term, g)
	}
}

func (c *committee) want(from Claim, m, answer any) {
	c.t.Helper()
	if got := c.call(from.Owner(), 0, m); !reflect.DeepEqual(got, answer) {
		c.t.Fatalf("%+v got %+v, want %+v", m, got, answer)
	}
}

func TestTheRulesHoldAcrossPowerLoss(t *testing.T) {
	c := newCommittee(t, 1)
	first, second := c.claim(3, 0, 1), c.claim(4, 1, 1)
	note := c.note(first, 9)
	for _, step := range []func(){
		func() { c.wantGrant(first, Mark{}) },
		func() { c.want(second, &Ask{Claim: c.claim(3, 1, 1)}, &Refused{first}) },
		func() { c.want(first, &Ask{Claim: c.claim(3, 0, 2)}, &Refused{first}) }, // the same replica, restarted
		func() { c.want(first, &Ask{Claim: c.claim(2, 0, 1)}, &Refused{first}) },
		func() { c.wantGrant(first, Mark{}) }, // sent again
		func() { c.want(first, note, c.noted(0, 3, 9)) },
		func() { c.want(first, c.note(first, 8), c.noted(0, 3, 9)) }, // overtaken
		func() { c.wantGrant(second, note.Mark) },
		func() { c.want(first, c.note(first, 10), &Refused{second}) },
		func() { c.wantGrant(second, note.Mark) },
	} {
		step()
		c.seat(0).Kill()
		c.seat(0).Disk.Crash(nil)
		c.seat(0).Restart()
	}
}

func TestAMarkTeachesTheClaimThatWon(t *testing.T) {
	c := newCommittee(t, 1)
	loser, winner := c.claim(1, 0, 1), c.claim(1, 2, 1)
	c.wantGrant(loser, Mark{})
	c.want(winner, c.note(winner, 1), c.noted(0, 1, 1))
	c.want(loser, &Ask{Claim: loser}, &Refused{winner})
	if term, replica := c.registries[0].Claimed(0); term != 1 || replica != 2 {
		t.Fatalf("term %d is claimed by replica %d", term, replica)
	}
}

func TestWhatIsNotAnswered(t *testing.T) {
	c := newCommittee(t, 2)
	claim := c.claim(1, 0, 1)
	forged := claim
	forged.Term = 9
	c.want(forged, &Ask{Claim: forged}, nil)
	c.want(claim, &Ask{Claim: SignClaim(proof.Hash{1}, c.Keys[claim.Owner()], 0, 1, 0, 1)}, nil)
	c.want(claim, &Ask{}, nil)
	c.want(Claim{Replica: 1}, &Ask{Claim: claim}, nil)
	c.want(Claim{Shard: 1}, c.note(claim, 1), nil)
	c.want(claim, &Note{Claim: claim, Mark: c.note(c.claim(2, 0, 1), 1).Mark}, nil)

	c.inactive = true
	c.seat(0).Restart()
	for _, m := range []any{&Ask{Claim: claim}, c.note(claim, 1), &Ping{}} {
		c.want(claim, m, nil)
	}
	c.registries[0].Activate()
	c.seat(0).Disk.FailSyncs(true)
	c.want(claim, &Ask{Claim: claim}, nil)
	if c.seat(0).Err == nil {
		t.Fatal("the certifier carries on after a failed sync")
	}
}

func TestMergeTakesOnlyWhatReplicasSigned(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(5, 1, 1)
	genuine := Record{Claim: claim, Mark: c.note(claim, 7).Mark}
	higherTerm, higherMark := genuine, genuine
	higherTerm.Claim.Term, higherMark.Mark.Index = 6, 8
	older := c.claim(2, 0, 1)
	for _, rec := range []Record{higherTerm, higherMark, genuine, higherMark, {Claim: older, Mark: c.note(older, 99).Mark}, {}} {
		for seat := 1; seat <= vouchers; seat++ {
			c.registries[0].Merge(seat, Export{rec})
		}
	}
	c.Run(time.Second)
	c.seat(0).Crash()
	c.seat(0).Restart()
	if got := c.registries[0].Export(); !slices.Equal(got, Export{genuine}) {
		t.Fatalf("merged %+v", got)
	}
}

func reaching(last proof.Position) func(Grant) bool {
	return func(g Grant) bool { return g.Mark.Compare(last) <= 0 }
}

func TestCandidacyNeedsFiveGrantsThatTheLogCovers(t *testing.T) {
	c := newCommittee(t, 1)
	old, claim := c.claim(1, 1, 1), c.claim(2, 0, 1)
	for seat, index := range []uint64{5, 5, 5, 5, 6, 9, 9} {
		c.call(old.Owner(), seat, c.note(old, index))
	}
	candidacy := NewCandidacy(c.Node(claim.Owner()).Env, claim)
	c.hear = func(from roster.Node, m any) {
		lie := *m.(*Granted)
		lie.Mark, lie.Grant.Mark = Mark{}, proof.Position{}
		candidacy.Add(from, &lie)
		candidacy.Add(from, m.(*Granted))
	}
	candidacy.Ask()
	c.Run(time.Second)

	enough, short := proof.Position{Term: 1, Index: 6}, proof.Position{Term: 1, Index: 5}
	if need, _ := candidacy.Needed(); need != enough || candidacy.Mandate(reaching(short)) != nil || candidacy.Mandate(reaching(proof.Position{Term: 2, Index: 1})) == nil {
		t.Fatalf("needs %v", need)
	}
	mandate := candidacy.Mandate(reaching(enough))
	if err := mandate.Verify(c.Network.ID, c.Roster, enough); err != nil || mandate.Verify(c.Network.ID, c.Roster, short) == nil {
		t.Fatalf("a mandate must hold for exactly the logs that reach its marks: %v", err)
	}
	for name, alter := range map[string]func(*Mandate){
		"four grants":   func(t *Mandate) { t.Grants = t.Grants[1:] },
		"a seat twice":  func(t *Mandate) { t.Grants[1] = t.Grants[0] },
		"a lower mark":  func(t *Mandate) { t.Grants[4].Mark.Index-- },
		"another link":  func(t *Mandate) { t.Grants[4].Link[0]++ },
		"no own mark":   func(t *Mandate) { t.Grants[4].Noted = nil },
		"a lower own":   func(t *Mandate) { t.Grants[4].Noted = new(tipAt(1, 5)) },
		"another claim": func(t *Mandate) { t.Claim = c.claim(2, 0, 2) },
		"no such seat":  func(t *Mandate) { t.Grants[4].Seat = 200 },
	} {
		altered := &Mandate{Claim: mandate.Claim, Grants: slices.Clone(mandate.Grants)}
		alter(altered)
		if altered.Verify(c.Network.ID, c.Roster, enough) == nil {
			t.Errorf("%s verified", name)
		}
	}
}

func TestMarksAreGroupedAndNeedFive(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(1, 0, 1)
	marker, tip := newMarker(c.Node(claim.Owner()).Env, claim, 5001), Tip{}
	notes := 0
	c.hear = func(from roster.Node, m any) {
		marker.Add(from, m.(*Noted))
		if from.Index == 6 {
			notes++
		}
	}
	c.seat(0).Crash()
	c.seat(1).Crash()
	for index := range uint64(5000) {
		tip = tip.Next(1, proof.Hash{})
		marker.Acknowledge(c.ackOf(claim, 1, tip))
		marker.Commit(index + 1)
		c.Run(200 * time.Microsecond)
	}
	c.Run(100 * time.Millisecond)
	if marker.Marked() != 5000 || !marker.Witnessed() || notes > 200+markBurst {
		t.Fatalf("marked %d with %d notes in a second", marker.Marked(), notes)
	}
	c.seat(2).Crash()
	marker.Acknowledge(c.ack(claim, 1, 5001))
	marker.Commit(5001)
	for range 40 {
		marker.Tick()
		c.Run(50 * time.Millisecond)
	}
	if marker.Marked() != 5000 || marker.Witnessed() {
		t.Fatal("four certifiers were enough")
	}
}

func TestOneSyncServesManyShards(t *testing.T) {
	const shards = 32
	c := newCommittee(t, shards)
	syncs, answers := 0, 0
	c.seat(0).Disk.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpSync {
			syncs++
		}
		return nil
	})
	c.Latency, c.hear = simloop.Span{}, func(roster.Node, any) { answers++ }
	for shard := range uint16(shards) {
		name := roster.AggregatorName(shard, 0)
		c.Node(name).Env.Send(roster.CertifierName(0), c.note(SignClaim(c.Network.ID, c.Keys[name], shard, 1, 0, 1), 1))
	}
	c.Run(time.Second)
	if answers != shards || syncs > 2 {
		t.Fatalf("%d answers took %d syncs", answers, syncs)
	}
}

func TestTheLargestRegistryFitsItsFile(t *testing.T) {
	const most = math.MaxUint64
	largest := Record{Claim: Claim{Shard: math.MaxUint16, Term: most, Replica: 255, Nonce: most}, Mark: Mark{Term: most, Index: most, Replica: 255}, Noted: Tip{Term: most, Index: most}}
	value := encodeRecords(slices.Repeat(Export{largest}, roster.MaxShards))
	if len(value) > recordsSize {
		t.Fatalf("%d bytes for a file of %d", len(value), recordsSize)
	}
}

func FuzzRecords(f *testing.F) {
	value := encodeRecords(Export{{Claim: Claim{Term: 1}}, {Claim: Claim{Shard: 1, Term: 2}, Mark: Mark{Term: 2, Index: 3}}})
	f.Add(value)
	f.Fuzz(func(t *testing.T, value []byte) {
		records, err := parseRecords(value)
		if err != nil {
			return
		}
		value = encodeRecords(records)
		if again, err := parseRecords(value); err != nil || !slices.Equal(again, records) {
			t.Fatalf("%+v came back as %+v: %v", records, again, err)
		}
	})
}

// A leader takes its first mark as the sign that it can read all that its predecessors accepted.
func TestALiarsLowAnswerIsNoFirstMark(t *testing.T) {
	c := newCommittee(t, 1)
	claim := c.claim(2, 0, 1)
	marker, seats := newMarker(c.Node(claim.Owner()).Env, claim, 37), c.Roster.Certifiers()
	marker.Commit(37)
	for _, honest := range seats[:4] {
		marker.Add(honest, c.noted(honest.Index, 2, 37))
	}
	marker.Add(seats[4], c.noted(4, 2, 3))
	if got := marker.Marked(); got != 0 {
		t.Fatalf("index %d counts as marked in a term that began at 37", got)
	}
	marker.Add(seats[5], c.noted(5, 2, 37))
	if got := marker.Marked(); got != 37 {
		t.Fatalf("five noted 37, and %d is marked", got)
	}
}
