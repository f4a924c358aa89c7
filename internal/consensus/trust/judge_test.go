package trust

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// world is a network whose file lists no handover. Seats 0 to 4 sign its rounds, and 3 and 4 lie.
type world struct {
	*chaintest.Chain
	t         *testing.T
	listed    chaintest.Keys // in the roster
	handovers []proof.Handover
	judge     *Judge
}

func newChain() *chaintest.Chain { return chaintest.New("net", proof.EmptyRoots(), 0) }

func newWorld(t *testing.T) *world {
	w := &world{Chain: newChain(), t: t}
	w.listed = w.Keys
	w.judge = New(proof.NewVerifier(w.Network), func() *roster.Roster {
		r := new(roster.Roster)
		for seat := range roster.Seats {
			r.Nodes = append(r.Nodes, w.seat(seat))
		}
		return r
	})
	return w
}

func (w *world) seat(n int) roster.Node {
	node := roster.NewNode(roster.Certifier, 0, n)
	node.Key = w.listed[n].Public().(ed25519.PublicKey)
	return node
}

func (w *world) listNewcomer(seat int) { w.listed[seat] = chaintest.Key("successor", seat) }

// replace gives each seat a new key, in an epoch of its own that has three rounds.
func (w *world) replace(seats ...int) {
	for _, seat := range seats {
		w.Idle()
		w.Idle()
		w.listNewcomer(seat)
		handover, _ := w.HandOver(w.listed).Handover()
		w.handovers = append(w.handovers, handover)
	}
}

// say has seats answer the judge's question, if it has one.
func (w *world) say(handovers []proof.Handover, seats ...int) {
	var id uint64
	if question := w.judge.Ask(); question != nil {
		id = question.ID
	}
	for _, seat := range seats {
		w.judge.Hear(w.seat(seat), id, handovers)
	}
}

func (w *world) expect(round chain.Round, want error) {
	w.t.Helper()
	if err := w.judge.Round(round); !errors.Is(err, want) {
		w.t.Fatalf("round %d: got %v, want %v", round.Header.Round, err, want)
	}
}

func (w *world) expectEpoch(want uint32) {
	w.t.Helper()
	if got := w.judge.Epoch(); got != want {
		w.t.Fatalf("the judge is in epoch %d, want %d", got, want)
	}
}

// fork returns a chain that the first keys have signed, with another round 1.
func fork() *chaintest.Chain {
	c := newChain()
	c.Add(chaintest.NewTree(proof.Standard, []proof.Leaf{{Round: 1}}).Roots(), 1)
	return c
}

func TestAnOrdinaryRoundNeedsNobodysWord(t *testing.T) {
	w := newWorld(t)
	w.expect(w.Idle(), nil)
	w.replace(6)
	w.expect(w.Latest(), nil)
	w.expect(w.Idle(), nil)
	w.expect(w.Rounds[1], nil) // its five signers still sit
	if w.judge.Ask() != nil {
		t.Error("the judge has a question")
	}
}

func TestAnOldNetworkFileLetsRetiredKeysForgeNothing(t *testing.T) {
	w, forged := newWorld(t), fork()
	w.replace(0, 1, 2)
	falseHandover, _ := forged.HandOver(chaintest.NewKeys("the liars'")).Handover()
	for _, round := range forged.Rounds[1:] {
		w.expect(round, ErrUnconfirmed)
		w.say(nil, 3, 4, 5, 6) // two honest seats have been down all along
		w.expect(round, ErrUnconfirmed)
	}
	w.say([]proof.Handover{falseHandover}, 3, 4, 3, 4)
	w.say(w.handovers, 0, 1)
	w.expectEpoch(0)
	w.say(w.handovers, 2)
	w.expectEpoch(3)
	w.expect(forged.Rounds[1], ErrUntied)
	w.expect(w.Idle(), nil)
}

func TestARosterAsOldAsTheNetworkFileLetsNoHandoverPassAlone(t *testing.T) {
	w := newWorld(t)
	w.expect(fork().HandOver(chaintest.NewKeys("the liars'")), ErrUnconfirmed)
	w.expectEpoch(0)
}

func TestALiarsCopyOfATrueHandoverHoldsNothingUp(t *testing.T) {
	w := newWorld(t)
	w.replace(0, 1)
	spoiled := slices.Clone(w.handovers)
	spoiled[0].Votes, spoiled[1].Next = nil, proof.Committee{}
	w.say(spoiled, 0, 1)
	w.say(w.handovers, 5)
	w.expectEpoch(2)
}

func TestWhatAReplacedKeySaidNoLongerCounts(t *testing.T) {
	w := newWorld(t)
	falseHandover, _ := fork().HandOver(chaintest.NewKeys("the liars'")).Handover()
	lie := []proof.Handover{falseHandover}
	w.say(lie, 0)
	w.replace(0)
	w.say(lie, 3, 4)
	w.expectEpoch(0)
}

// One retired key can complete the certificate of an abandoned round. So the node must
// know that the key still sat, and an answer from before the certificate does not show that.
func TestADepartingSeatsLastRoundNeedsFiveLaterAnswers(t *testing.T) {
	w := newWorld(t)
	round := w.Idle()
	w.listNewcomer(0)
	w.expect(round, ErrUnconfirmed)
	for seat := range roster.Seats {
		w.judge.Hear(w.seat(seat), 0, nil)
	}
	w.say(nil, 1, 2, 3, 4)
	w.expect(round, ErrUnconfirmed)
	w.say(nil, 5)
	w.expect(round, nil)
}

func TestASeatThatKnowsOfTheHandoverConfirmsNoOtherRound(t *testing.T) {
	w, abandoned := newWorld(t), fork()
	w.replace(0)
	for range 5 {
		abandoned.Idle()
	}
	w.expect(abandoned.Latest(), ErrUnconfirmed)
	w.say(nil, 3, 4, 5, 6)
	w.say(w.handovers, 1)
	w.expect(abandoned.Latest(), ErrUnconfirmed)
}

func TestAFinishedEpochsRoundsNeedAParentLinkOrAPath(t *testing.T) {
	w, forged := newWorld(t), fork()
	forged.Idle()
	w.replace(0, 1, 2)
	w.Idle()
	w.say(w.handovers, 0, 1, 2)
	tie, falseTie := w.Consistency(2, 10), w.Consistency(2, 10)
	falseTie.From = forged.Latest().Header
	for name, c := range map[string]struct {
		rounds  []chain.Round
		ties    []proof.Consistency
		trusted []proof.Hash
		want    int
	}{
		"alone":                 {rounds: w.Rounds[1:3]},
		"up to the handover":    {rounds: w.Rounds[1:4], want: 3},
		"with a gap":            {rounds: []chain.Round{w.Rounds[1], w.Rounds[3]}, want: 1},
		"with a path":           {rounds: w.Rounds[1:3], ties: []proof.Consistency{tie}, want: 2},
		"with a believed child": {rounds: w.Rounds[1:3], trusted: []proof.Hash{w.Rounds[3].Header.Previous}, want: 2},
		"forged, with a path":   {rounds: forged.Rounds[1:], ties: []proof.Consistency{tie, falseTie, forged.Consistency(1, 2)}},
		"forged among the true": {rounds: slices.Concat(forged.Rounds[1:], w.Rounds[1:]), want: 10},
	} {
		believed := 0
		for i, err := range w.judge.Sift(c.rounds, c.ties, c.trusted...) {
			if h := c.rounds[i].Header; err == nil && h != w.Rounds[h.Round].Header {
				t.Errorf("%s: a forged round %d is believed", name, h.Round)
			} else if err == nil {
				believed++
			}
		}
		if believed != c.want {
			t.Errorf("%s: %d rounds are believed, want %d", name, believed, c.want)
		}
	}
}

func TestHandoversOutlastARestart(t *testing.T) {
	w, files := newWorld(t), disk.NewMem()
	w.replace(0, 1, 2)
	w.say(w.handovers, 0, 1, 2)
	if err := w.judge.Save(files); err != nil {
		t.Fatal(err)
	}
	data, err := disk.ReadFile(files, File)
	w.judge = Offline(w.Network)
	if err := errors.Join(err, w.judge.Load(data)); err != nil {
		t.Fatal(err)
	}
	w.expectEpoch(3)
	w.expect(fork().Latest(), ErrUntied)
}

// Each check of a path verifies a certificate, and reads the roster once.
func TestALiarsPathsAreEachCheckedOnce(t *testing.T) {
	const copies = 40
	w := newWorld(t)
	w.replace(0, 1, 2)
	w.Idle()
	w.say(w.handovers, 0, 1, 2)
	falseTie := w.Consistency(1, 10)
	falseTie.Path = nil
	nodes, reads := w.judge.roster, 0
	w.judge.roster = func() *roster.Roster {
		reads++
		return nodes()
	}
	w.judge.Sift(slices.Repeat(w.Rounds[1:2], copies), slices.Repeat([]proof.Consistency{falseTie}, copies))
	if reads > 2*copies {
		t.Errorf("%d rounds and as many paths took %d checks", copies, reads)
	}
}
