package rollback

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// stub is logic that is always ready, at the round that a test gives it.
type stub struct {
	latest wire.Latest
	lock   *ballot.Prepared
	asked  []uint64 // the rounds on which it was asked to vote

	polled         bool
	takesKnowledge bool
}

func (s *stub) Status() wire.Status {
	return wire.Status{Ready: true, Round: s.latest.Round.Header.Round}
}

func (s *stub) Latest() wire.Latest { return s.latest }

func (s *stub) Learn(latest *wire.Latest) error {
	s.latest = *latest
	return nil
}

func (s *stub) Lock() *ballot.Prepared { return s.lock }

func (s *stub) AdoptLock(lock *ballot.Prepared) error {
	if lock.Rank().Compare(s.lock.Rank()) > 0 {
		s.lock = lock
	}
	return nil
}

func (s *stub) Handle(_ roster.Node, m any) {
	if header, ok := votedOn(m); ok {
		s.asked = append(s.asked, header.Round)
	}
	if _, ok := m.(*wire.Poll); ok {
		s.polled = true
	}
	if known, ok := m.(*certifier.Knowledge); ok && s.takesKnowledge {
		s.latest.Round = *known.Latest
	}
}

type world struct {
	*simloop.World
	t       *testing.T
	chain   *chaintest.Chain
	archive *buckettest.Memory

	partial bool // see partWorld
	// Of the nodes that are added:
	mayBeNew  bool
	locked    uint64
	approving []string // a quorum start
	wakings   map[string]uint64

	continuities map[string]*Continuity
}

// partWorld lets a test start only the nodes that it is about. Whenever it asks whether
// one runs, all have the operator's word for the nodes that are down, and for nothing else.
func partWorld(t *testing.T) *world {
	w := newWorld(t)
	w.partial = true
	return w
}

func (w *world) waiveAbsent() {
	if !w.partial {
		return
	}
	var absent []string
	for _, peer := range w.Roster.Servers() {
		if !slices.ContainsFunc(w.Nodes(), func(n *simloop.Node) bool { return n.Name == peer.Name && n.Up() }) {
			absent = append(absent, peer.Name)
		}
	}
	for _, n := range w.Nodes() {
		if gate, ok := n.Handler.(*Gate); ok && n.Up() {
			gate.word.waived = append(slices.DeleteFunc(gate.word.waived, func(name string) bool { return name != theCount }), absent...)
		}
	}
}

// newWorld has rounds up to 9, and a change of committee in round 5.
func newWorld(t *testing.T) *world {
	w := &world{World: simloop.New(1, simloop.Options{}), t: t, chain: chaintest.New("vouch", proof.EmptyRoots(), 0)}
	w.Network = w.chain.Network
	for round := 1; round <= 9; round++ {
		if round == 5 {
			w.chain.HandOver(chaintest.NewKeys("second"))
		} else {
			w.chain.Idle()
		}
	}
	w.seat("second")
	w.wakings = map[string]uint64{}
	return w
}

// seat gives the certifiers the keys of a label.
func (w *world) seat(label string) {
	for seat, key := range chaintest.NewKeys(label) {
		name := roster.CertifierName(seat)
		w.Keys[name] = key
		w.Roster.Rekey(name, key.Public().(ed25519.PublicKey))
	}
}

func (w *world) latest(round int) wire.Latest {
	latest := wire.Latest{Round: w.chain.Rounds[round]}
	if handover, _ := w.chain.Rounds[5].Handover(); round >= 5 {
		latest.Handovers = []proof.Handover{handover}
	}
	return latest
}

// add starts nodes whose data has that standing, and whose logic knows latest.
func (w *world) add(s standing, latest wire.Latest, names ...string) {
	for _, name := range names {
		folder, lock := disk.NewMem(), &ballot.Prepared{Ballot: proof.Ballot{Term: 1}}
		lock.Block.Header.Round = w.locked
		n := w.AddStopped(name, func(env loop.Env) (loop.Handler, error) {
			if self, _ := env.Roster().Node(name); !self.Role.KeepsRounds() {
				gate, memory := OpenMemory(env, Disks{}, nil)
				return gate, memory.Learn(&latest)
			}
			return Open(env, Config{
				Folder:      folder,
				MayBeNew:    w.mayBeNew,
				Copied:      s == copied,
				Lock:        lock,
				Incarnation: func() (roster.Incarnation, bool) { return roster.Incarnation{}, true },
				Continuity:  w.continuities[name],
				QuorumStart: func() bool { return slices.Contains(w.approving, name) },
				Wakings:     func() uint64 { return w.wakings[name] },
				OpenBucket:  func(string) (bucket.Bucket, error) { return w.archive, nil },
				Stored:      func() (wire.Latest, error) { return latest, nil },
				Start:       func(certifier.Standing) (Logic, error) { return &stub{latest: latest, lock: lock}, writeState(env.FS) },
			})
		})
		switch s {
		case restored:
			w.check(MarkRestored(n.Disk))
		case copied, proven:
			w.check(writeState(n.Disk))
		case unproven: // a new node
		}
		n.Restart()
	}
}

// addLiars starts nodes that vouch for latest, and show it unasked, whatever they are told.
func (w *world) addLiars(latest wire.Latest, names ...string) {
	for _, name := range names {
		n := w.AddStub(name, func(from roster.Node, m any) {
			if request, ok := m.(*Request); ok {
				w.Node(name).Env.Send(from.Name, &Answer{Nonce: request.Nonce, Latest: latest, Proven: true})
			}
		})
		loop.Every(n.Env, time.Second, func() { loop.Broadcast(n.Env, w.Roster.Certifiers(), &Answer{Latest: latest}) })
	}
}

// writeState writes the files by which either role's data is known.
func writeState(data disk.FS) error {
	return errors.Join(data.MkdirAll("history"), disk.WriteFile(data, "history/rounds", nil), disk.WriteFile(data, "ballot", nil))
}

func (w *world) gate(name string) *Gate { return w.Node(name).Handler.(*Gate) }

func (w *world) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// logic runs the world for a while, and returns the node's logic, or nil if it waits.
func (w *world) logic(name string) *stub {
	w.t.Helper()
	w.waiveAbsent()
	w.Run(7 * time.Second)
	w.check(w.Err())
	logic, _ := w.gate(name).Logic().(*stub)
	return logic
}

func (w *world) wantWaiting(name, why string) {
	w.t.Helper()
	if w.logic(name) != nil {
		w.t.Fatalf("%s started %s", name, why)
	}
}

func (w *world) wantRunning(name string, round uint64) *stub {
	w.t.Helper()
	w.waiveAbsent()
	w.RunUntil(10*time.Second, func() bool { return w.gate(name).Logic() != nil })
	logic := w.logic(name)
	if logic == nil {
		w.t.Fatalf("%s waits: %s", name, w.gate(name).Held())
	}
	if got := logic.Status().Round; got != round {
		w.t.Fatalf("%s started at round %d, want %d", name, got, round)
	}
	return logic
}

func certifiers(seats ...int) (names []string) {
	for _, seat := range seats {
		names = append(names, roster.CertifierName(seat))
	}
	return names
}

func TestACertifiersDataIsIntactOnlyOnceItsLogicSaysSo(t *testing.T) {
	const name = "certifier-0"
	for _, s := range []standing{unproven, restored, copied} {
		w := partWorld(t)
		w.add(s, w.latest(2), name)
		w.add(proven, w.latest(8), certifiers(1, 2, 3, 4)...)
		for range 2 { // the second start finds what the first has written
			w.Node(name).Crash()
			w.Node(name).Restart()
			if w.wantRunning(name, 8); w.gate(name).Intact() {
				t.Fatalf("%s data is intact on what it was told", s)
			}
		}
		if w.certify(9, name); w.gate(name).Intact() {
			t.Errorf("%s data is intact after a new round, with no briefing", s)
		}
		if !w.gate(name).MarkIntact() || !w.gate(name).Intact() {
			t.Errorf("%s data cannot be marked intact", s)
		}
	}
}

func TestOnlyACertifiedRoundIsTaken(t *testing.T) {
	w := partWorld(t)
	forged := w.latest(9)
	forged.Round.Header.Round++
	w.add(restored, w.latest(2), "certifier-0")
	w.add(proven, w.latest(8), certifiers(1, 2, 3)...)
	w.addLiars(forged, "certifier-4")
	w.addLiars(wire.Latest{Round: chain.Round{Block: w.chain.Rounds[0].Block}}, "certifier-5")
	w.add(proven, w.latest(8), "certifier-6")
	w.wantHeld("certifier-0", "round: certifier-4 showed a later round that cannot be verified")
	w.Node("certifier-4").Kill()
	w.wantRunning("certifier-0", 8)
}

func TestAWipedNodeWaitsLikeARestoredOne(t *testing.T) {
	w := partWorld(t)
	w.add(proven, w.latest(2), "certifier-0")
	n := w.Node("certifier-0")
	n.Kill()
	n.Disk = disk.NewMem()
	n.Restart()
	w.wantWaiting("certifier-0", "from the genesis")
	w.add(proven, w.latest(8), certifiers(1, 2, 3, 4)...)
	w.wantHeld("certifier-0", "certifier-0 "+emptyDisk)
	for _, peer := range certifiers(1, 2, 3, 4) {
		w.resume(peer, "certifier-0", "certifier-5", "certifier-6", "gateway-0")
	}
	w.Run(time.Second)
	w.certify(9, certifiers(1, 2, 3, 4)...)
	w.wantRunning("certifier-0", 9)
}

// The node's network file is from before the first committee retired, and a liar has those keys.
func TestRetiredKeysCannotVouchForAnotherCommittee(t *testing.T) {
	for _, name := range []string{"certifier-0", "aggregator-0-0"} {
		w := partWorld(t)
		forged := chaintest.New("vouch", proof.EmptyRoots(), 0)
		handover, _ := forged.HandOver(chaintest.NewKeys("strangers")).Handover()
		for range 20 {
			forged.Idle()
		}
		w.add(restored, w.latest(2), name)
		w.addLiars(wire.Latest{Round: forged.Latest(), Handovers: []proof.Handover{handover}}, certifiers(1, 2)...)
		w.wantWaiting(name, "on the word of two liars")
		for _, honest := range [][]string{certifiers(3, 4, 5), certifiers(6)} { // three are the fewest that refute the liars
			w.add(proven, w.latest(9), honest...)
			w.Node(name).Crash()
			w.Node(name).Restart()
			if got := w.wantRunning(name, 9).latest.Handovers; len(got) != 1 || got[0].Round != 5 {
				t.Fatalf("it was told of the handovers %v", got)
			}
		}
	}
}

func TestTheNewestRoundOfOneCommitteeIsTaken(t *testing.T) {
	for newest := 1; newest <= 4; newest++ {
		w := partWorld(t)
		w.add(restored, w.latest(2), "certifier-0")
		for seat := 1; seat <= 4; seat++ {
			round := 6
			if seat == newest {
				round = 9
			}
			w.add(proven, w.latest(round), roster.CertifierName(seat))
		}
		w.wantRunning("certifier-0", 9)
	}
}

// Such an answer may have waited in its sender's queue since before the backup.
func TestAnAnswerToAnotherRequestDoesNotVouch(t *testing.T) {
	w := partWorld(t)
	w.add(restored, w.latest(2), "certifier-0")
	gate := w.Node("certifier-0").Handler.(*Gate)
	answerAll := func(id uint64) {
		for _, peer := range w.Roster.Certifiers()[1:] {
			gate.Handle(peer, &Answer{Nonce: id, Latest: w.latest(8), Proven: true})
		}
	}
	answerAll(gate.poll.nonce + 1)
	w.wantWaiting("certifier-0", "on answers that it did not ask for")
	answerAll(gate.poll.nonce)
	w.wantRunning("certifier-0", 8)
}

func TestAFloodOfRequestsGetsFewAnswers(t *testing.T) {
	w := partWorld(t)
	w.add(proven, w.latest(8), "aggregator-0-0", "certifier-0", "certifier-6")
	answers := map[string]int{}
	w.Hook = func(p *simloop.Packet) {
		if answer, ok := p.Message.(*Answer); ok && answer.Nonce == 7 {
			answers[p.To.Name]++
		}
	}
	for i := range 1000 {
		w.Node("certifier-6").Env.Send("aggregator-0-0", &Request{Nonce: 7})
		if i%250 == 0 {
			w.Node("certifier-0").Env.Send("aggregator-0-0", &Request{Nonce: 7})
		}
		w.Run(time.Millisecond)
	}
	if answers["certifier-6"] > 15 || answers["certifier-0"] != 4 {
		t.Fatalf("1,000 requests of a liar and 4 of an honest peer got the answers %v", answers)
	}
}
