package datagramserver

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/internal/gateway/dispatch"
	"keelstone.example/keelstone/internal/gateway/turns"
	"keelstone.example/keelstone/internal/sys/udp"
	"keelstone.example/keelstone/proof"
)

// giant has a long certificate chain, and answers everything with the largest proof that a tree can have.
type giant struct {
	certificate *tls.Certificate
	full        bool
}

const largestProof = 14_157

func (g giant) Submit(requests []Request) {
	for _, r := range requests {
		r.To.Deliver(dispatch.Reply{Outcome: pb.Outcome_OUTCOME_PROOF, Proof: make([]byte, largestProof+proof.MaxCheckpointSize)})
	}
}
func (g giant) Greets(called bool) (room, linkFull bool) { return called || !g.full, false }
func (g giant) Strained() bool                           { return false }
func (g giant) Unfit() bool                              { return false }
func (giant) Repeated()                                  {}
func (g giant) Certificate() *tls.Certificate            { return g.certificate }

// rig is a server whose reader and writer the test drives by hand.
type rig struct{ *reader }

func newRig() rig {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	backend := giant{certificate: &tls.Certificate{Certificate: [][]byte{make([]byte, 3000)}, PrivateKey: key}}
	s := New(nil, backend, turns.New(nil, func() (now, usual float64, jammed bool) { return 1, 1, false }), &proof.Network{RoundLength: time.Second}, slog.New(slog.DiscardHandler))
	s.keepHouse(time.Now())
	return rig{newReader(s)}
}

// send returns the replies to a datagram, and their size.
func (r rig) send(b []byte) (replies []datagram.Message, size int) {
	return r.sendFrom("192.0.2.1:9", b)
}

func (r rig) sendFrom(address string, b []byte) (replies []datagram.Message, size int) {
	r.out = r.newBatch()
	before := r.table.count.Load()
	r.take([]udp.Datagram{{Path: udp.Path{Remote: netip.MustParseAddrPort(address)}, Data: b}}, false)
	if r.table.count.Load() > before {
		<-r.outbox.ready
		r.outbox.take(nil, time.Now())[0].push(r.out, time.Now())
	}
	for _, d := range r.out.datagrams {
		m, _ := datagram.Parse(d.Data)
		replies = append(replies, m)
	}
	return replies, len(r.out.bytes)
}

func (r rig) seal(k *key) ([]byte, datagram.AnswerKey) {
	contents := datagram.Contents{Stamp: k.clock(time.Now()), Token: "any", Asked: &pb.StreamRequest{}}
	request, answerKey, _ := datagram.SealRequest(datagram.Seal, proof.Hash{}, k.Public, datagram.ID{}, contents)
	return request, answerKey
}

func TestLargeRepliesWaitForACookie(t *testing.T) {
	r := newRig()
	request, answerKey := r.seal(r.keys.ring.Load().keys[0])
	for name, b := range map[string][]byte{"hello": datagram.NewHello(datagram.ID{}), "request": request} {
		replies, _ := r.send(b)
		if len(replies) != 1 || replies[0].Kind != datagram.Retry {
			t.Fatalf("an unproven %s drew %d datagrams", name, len(replies))
		}
		datagram.SetCookie(b, replies[0].Cookie)
		replies, _ = r.send(b)
		var pieces datagram.Pieces
		var whole []byte
		for _, m := range replies {
			_, body := datagram.CutExpect(m.Body)
			part, err := datagram.ParsePart(body)
			if m.Kind == datagram.Answer {
				part, err = answerKey.Open(m)
			}
			if err != nil {
				t.Fatal(err)
			}
			whole = pieces.Add(part)
		}
		if len(whole) < 3000 {
			t.Fatalf("a proven %s drew %d bytes in %d datagrams", name, len(whole), len(replies))
		}
	}
	total := 0
	for range 100 {
		_, size := r.send(request)
		total += size
	}
	if total > maxFinals*datagram.MaxParts*datagram.MaxSize {
		t.Fatalf("repeats drew %d bytes", total)
	}
}

func TestNobodyCanProveAnothersAddress(t *testing.T) {
	const victim, flooder = "198.51.100.7:53", "192.0.2.1:9"
	r := newRig()
	request, _ := r.seal(r.keys.ring.Load().keys[0])
	r.sendFrom(victim, request)
	own, _ := r.sendFrom(flooder, datagram.NewHello(datagram.ID{}))
	datagram.SetCookie(request, own[0].Cookie)
	total := 0
	for range 100 {
		_, size := r.sendFrom(flooder, request)
		total += size
		if slices.ContainsFunc(r.out.datagrams, func(d udp.Datagram) bool { return d.Remote.String() != flooder }) {
			t.Fatal("a copy from one address drew bytes to another")
		}
	}
	if total > maxFinals*datagram.MaxParts*datagram.MaxSize {
		t.Errorf("copies drew %d bytes to their own address", total)
	}
	if _, size := r.sendFrom(victim, request); size > 3*len(request) {
		t.Errorf("another address's cookie drew %d bytes", size)
	}
}

func TestAKeyOpensForADayAfterItsLastAnnouncement(t *testing.T) {
	r := newRig()
	first := r.keys.ring.Load().keys[0]
	for _, c := range []struct {
		after            time.Duration
		announced, opens bool
	}{{datagram.KeyLife - time.Second, true, true}, {datagram.KeyLife, false, true}, {2*datagram.KeyLife - time.Second, false, true}, {2 * datagram.KeyLife, false, false}} {
		r.keepHouse(first.born.Add(c.after))
		request, _ := r.seal(first)
		replies, _ := r.send(request)
		announced := bytes.HasPrefix(r.keys.ring.Load().announcement[0].Piece, first.Public[:])
		if opens := replies[0].Kind != datagram.Stale; announced != c.announced || opens != c.opens {
			t.Errorf("after %v: announced is %v, and opens is %v", c.after, announced, opens)
		}
	}
}

// The fuzzer changes a good hello or request by XOR, as the key is new on each run.
func FuzzReplies(f *testing.F) {
	f.Add(true, uint16(800), []byte{})
	f.Add(false, uint16(800), []byte{})
	f.Add(false, uint16(1200), []byte{0, 3})
	r := newRig()
	f.Fuzz(func(t *testing.T, hello bool, length uint16, changes []byte) {
		b, _ := r.seal(r.keys.ring.Load().keys[0])
		if hello {
			b = datagram.NewHello(datagram.ID{})
		}
		b = append(b, make([]byte, 1300)...)[:length%1300]
		for i := range min(len(b), len(changes)) {
			b[i] ^= changes[i]
		}
		r.keepHouse(time.Now())
		if _, size := r.send(b); size > 3*len(b) {
			t.Fatalf("%d bytes drew %d", len(b), size)
		}
	})
}

func TestProofsThatWaitForAWriterAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		for range 3 {
			x := &Exchange{server: r.Server}
			x.Deliver(dispatch.Reply{Outcome: pb.Outcome_OUTCOME_CERTIFIED, Accepted: dispatch.Acceptance{Deadline: 1}})
			time.Sleep(time.Second)
		}
		if waited, proofs := r.Unsent(); waited != 3*time.Second || proofs != 3 {
			t.Fatalf("%d have waited for %v", proofs, waited)
		}
	})
}

// brimming is a socket whose every read is full.
type brimming struct{ udp.Conn }

func (brimming) Read(batch []udp.Datagram) (int, error) { return len(batch), nil }

func TestAShortBacklogCountsOnlyWhileASurgeLasts(t *testing.T) {
	var reads turn
	// refused returns the share of a second that is shed, if the socket empties so often.
	refused := func(emptiesEvery time.Duration) (share float64) {
		for at := time.Duration(0); at < time.Second; at += time.Millisecond {
			if reads.backlog = at % emptiesEvery; reads.isBacklogged(time.Millisecond) {
				share += 0.001
			}
		}
		return share
	}
	const short = 100 * time.Millisecond
	if refused(short) > 0 || refused(time.Second) == 0 {
		t.Fatal("want only a long backlog to begin the refusals")
	}
	for second := range 5 {
		if share := refused(short); share < 0.5 {
			t.Fatalf("in second %d of the surge, it refused %.2f", second, share)
		}
	}
	if refused(gatherFor)+refused(short) > 0 {
		t.Fatal("it still refuses after a calm second")
	}
}

func TestAStallIsNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig()
		after := func(gaps int, gap time.Duration) (backlogged bool) {
			for range gaps {
				time.Sleep(gap)
				_, backlogged, _ = r.turn.read(brimming{}, r.in)
			}
			return backlogged
		}
		if after(2, time.Second) || after(29, 10*time.Millisecond) || !after(2, 10*time.Millisecond) {
			t.Fatal("want a backlog only after many full reads")
		}
	})
}

func TestAHelloDrawsBusyIfTheGatewayIsFullOrShunsItsSender(t *testing.T) {
	full, flooded := newRig(), newRig()
	full.backend = giant{full: true}
	for range wasteBeforeCookies {
		flooded.guard.waste(netip.MustParseAddrPort("192.0.2.1:9"), true)
	}
	for name, r := range map[string]rig{"full": full, "flooded": flooded} {
		if replies, _ := r.send(datagram.NewHello(datagram.ID{})); len(replies) != 1 || replies[0].Kind != datagram.Busy {
			t.Errorf("%s: got %v", name, replies)
		}
	}
}

func TestABacklogTurnsPhonesAwayOnlyIfFewerKnockThanGreet(t *testing.T) {
	from := udp.Path{Remote: netip.MustParseAddrPort("192.0.2.1:9")}
	for knocks, want := range map[int]fate{1: busy, 3: challenged} { // the rig's Key is too large to send without a cookie
		r, hello := newRig(), datagram.NewHello(datagram.ID{})
		request, _ := r.seal(r.keys.ring.Load().keys[0])
		datagram.SetCookie(request, r.out.cookies.issue(from.Remote, datagram.ID{}, time.Now()))
		knock := datagram.NewKnock(datagram.ID{}, datagram.Ticket{}, time.Minute)
		r.take(nil, true)
		for range linesJudged {
			r.sealed = nil
			for _, b := range append(slices.Repeat([][]byte{knock}, knocks), hello, hello, request, request) {
				r.sort(udp.Datagram{Path: from, Data: b})
			}
		}
		if got := r.sort(udp.Datagram{Path: from, Data: hello}); got != want {
			t.Errorf("with %d knocks to two Hellos, a Hello's fate is %d", knocks, got)
		}
	}
}
