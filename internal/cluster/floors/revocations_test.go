package floors

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

const checker = "checker-0-0"

func numberedKey(n int) proof.PublicKey { return proof.PublicKey{1, byte(n), byte(n >> 8)} }

func TestRevocationsAddUpInAnyOrderAndDroppingOneRevivesNoKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var all []Revocation
	for range 3 * MaxRevocations {
		n := random.IntN(2 * MaxRevocations)
		all = append(all, Revocation{Checker: roster.CheckerName(0, n), Key: numberedKey(n), Serial: 10 + random.Int64N(500)})
	}
	want := Revocations{}.With(all...)
	for range 5 {
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		cut := random.IntN(len(all))
		if got := (Revocations{}).With(all[:cut]...).With(Revocations{}.With(all[cut:]...)...); !slices.Equal(got, want) || len(got) != MaxRevocations {
			t.Fatalf("another order gives another set, of %d", len(got))
		}
	}
	inForce := func(name string, a CheckerApproval) bool {
		return len(CheckerList{Approved: map[string]CheckerApproval{name: a}}.InForce(Set{Revoked: want})) > 0
	}
	for _, r := range all {
		if inForce(r.Checker, CheckerApproval{r.Key, r.Serial - 1}) {
			t.Fatalf("the key of %s counts again", r.Checker)
		}
	}
	if !inForce(checker, CheckerApproval{numberedKey(9999), 510}) {
		t.Error("a full set lets no new key count")
	}
}

// pair is the books of two seats, and how many revocations they have sent each other.
type pair struct {
	*simloop.World
	books [2]*Book
	sent  int
}

type noteTaker struct{ *Book }

func (n noteTaker) Handle(from roster.Node, m any) {
	if note, ok := m.(*Note); ok {
		n.TakeNote(from, note)
	}
}

func newPair() *pair {
	p := &pair{World: simloop.New(1, simloop.Options{})}
	for seat := range p.books {
		p.Add(roster.CertifierName(seat), func(env loop.Env) (loop.Handler, error) {
			p.books[seat] = Open(env)
			loop.Every(env, 100*time.Millisecond, p.books[seat].Tick)
			return noteTaker{p.books[seat]}, nil
		})
	}
	p.Hook = func(packet *simloop.Packet) {
		if note, ok := packet.Message.(*Note); ok && packet.To != nil {
			p.sent += len(note.Mine.Revoked) + len(note.Yours.Revoked)
		}
	}
	p.Run(time.Second)
	return p
}

func (p *pair) revocations(name string, first, count int) (signed Revocations) {
	for n := first + count - 1; n >= first; n-- {
		signed = append(signed, Revoke(p.Network.ID, p.Keys["certifier-0"], name, numberedKey(n), int64(n)))
	}
	return signed
}

func TestRevocationsComeBackToEitherSeatAndAreThenNotRepeated(t *testing.T) {
	p := newPair()
	revoked, seat := p.revocations(checker, 1, MaxRevocations), p.Roster.Certifiers()[0]
	p.books[0].Checkers(CheckerList{Revoked: revoked})
	for _, wiped := range []string{"certifier-1", "certifier-0", "certifier-1"} {
		p.Run(10 * time.Second)
		p.Node(wiped).Kill()
		p.Node(wiped).Disk = disk.NewMem()
		p.Node(wiped).Restart()
		p.Run(10 * time.Second)
		if stored, err := Stored(p.Node(wiped).Disk, proof.PublicKey(seat.Key)); err != nil || !slices.Equal(stored.Revoked, revoked) {
			t.Fatalf("%s has %d revocations again (%v)", wiped, len(stored.Revoked), err)
		}
	}
	p.sent = 0
	if p.Run(10 * time.Second); p.sent > 0 {
		t.Errorf("seats that agree sent %d revocations", p.sent)
	}
}

func TestWhatALyingSeatMakesItsPeerKeepAndCheckIsBounded(t *testing.T) {
	p := newPair()
	liar, peer := p.Roster.Certifiers()[0], p.books[1]
	tell := func(note Note) {
		p.Run(time.Second)
		peer.TakeNote(liar, &note)
	}
	tell(Note{Mine: Set{Revoked: p.revocations(strings.Repeat("x", 1<<16), 1, 1)}, Yours: Set{Revoked: p.revocations("checker-1-0", 1, 1)}})
	if len(peer.Of(liar).Revoked)+len(peer.Of(peer.self).Revoked) > 0 {
		t.Fatal("it keeps a long name, or a revocation in its own name that another seat signed")
	}
	for notes := 1; notes <= 6; notes++ {
		tell(Note{Mine: Set{Revoked: p.revocations(checker, 1000*notes, MaxRevocations+1)}})
		if kept := len(peer.Of(liar).Revoked); kept != min(notes*checkedPerNote, MaxRevocations) {
			t.Fatalf("after %d notes it keeps %d", notes, kept)
		}
	}
}

func TestTheFloorsThatAnEarlierReleaseStoredStillVoidItsOldLists(t *testing.T) {
	var earlier [roster.Seats]struct {
		Key proof.PublicKey
		Set [3]Floor
	}
	earlier[2].Key, earlier[2].Set[0].Serial = numberedKey(2), 40
	data := disk.NewMem()
	if err := disk.WriteFile(data, "floors", wire.Pack(1, earlier)); err != nil {
		t.Fatal(err)
	}
	known, err := Stored(data, numberedKey(2))
	for serial, want := range map[int64]int{0: 0, 38: 0, 40: 1} {
		list := CheckerList{Approved: map[string]CheckerApproval{checker: {numberedKey(1), serial}}, Floor: serial}
		if got := list.InForce(known); err != nil || len(got) != want {
			t.Errorf("the list with serial %d approves %v (%v)", serial, got, err)
		}
	}
}
