package fresh

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain/chaintest"
	"keelstone.example/keelstone/internal/gateway/netview"
	"keelstone.example/keelstone/internal/gateway/netview/netviewtest"
	"keelstone.example/keelstone/proof"
)

// Seats 0 and 1 lie, and the earlier process of seat 2 has missed a round and a mark. Of seats 5 and 6, which have too, one has briefed its successor.
func TestAReplacedProcessCompletesNoPoll(t *testing.T) {
	for name, c := range map[string]struct {
		generations map[int]uint64
		want        bool
	}{
		"the liars side with it":   {map[int]uint64{0: 3, 1: 3, 2: 3, 5: 3, 6: 4}, false},
		"they side with its peers": {map[int]uint64{0: 4, 1: 4, 2: 3, 5: 4, 6: 4}, false},
		"five others answer":       {map[int]uint64{0: 9, 1: 4, 2: 3, 3: 4, 4: 4, 5: 4, 6: 4}, true},
	} {
		chain, host := chaintest.New("net", proof.EmptyRoots(), 0), &netviewtest.Host{At: time.Second}
		view, err := netview.New(chain.Network, proof.Standard, host, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		polls, nonce := New(chain.Network.ID, view, host), proof.Nonce{1}
		p, leaf := polls.Enrol(nonce, 0)
		polls.Send(host.At)
		for seat := range roster.Seats {
			if generation, answers := c.generations[seat]; answers {
				answer := wire.PollAnswer{Poll: p.Poll, Generation: generation, Extents: make([]wire.Extent, 1)}
				answer.Sign(chain.Network.ID, chain.Keys[seat])
				polls.Take(roster.NewNode(roster.Certifier, 0, seat), &answer)
			}
		}
		confirmed, _ := polls.Outcome(p, &chain.Network.Genesis, host.At)
		if covered, _ := polls.Covers([]*Poll{p}, 0, 0, 0); covered != c.want || confirmed != nil != c.want {
			t.Fatalf("%s: the state is unspent: %v, and not pending: %v", name, confirmed != nil, covered)
		}
		if !c.want {
			continue
		}
		parsed, _ := proof.ParseConfirmation(confirmed.Encoded)
		root, _ := nonce.Root(p.Path(leaf))
		if _, err := proof.NewVerifier(chain.Network).VerifyConfirmation(parsed); err != nil || root != parsed.Root {
			t.Fatalf("%s: the path leads to %s, and the confirmation is of %s: %v", name, root, parsed.Root, err)
		}
	}
}

// BenchmarkPoll gives what one poll costs a gateway: the tree, seven answers, and a path for each nonce.
func BenchmarkPoll(b *testing.B) {
	for _, size := range []int{1, 32, 1024} {
		b.Run(fmt.Sprint(size, " nonces"), func(b *testing.B) {
			c, host := chaintest.New("net", proof.EmptyRoots(), 0), &netviewtest.Host{At: time.Second}
			view, err := netview.New(c.Network, proof.Standard, host, slog.New(slog.DiscardHandler))
			if err != nil {
				b.Fatal(err)
			}
			polls := New(c.Network.ID, view, host)
			nonces := make([]proof.Nonce, size)
			for i := range nonces {
				nonces[i] = proof.NewNonce()
			}
			// Every poll has these nonces, so the seats' signatures are made once.
			answers := make([]wire.PollAnswer, roster.Seats)
			for seat := range answers {
				answers[seat].Root = proof.NewNonceTree(nonces).Root()
				answers[seat].Sign(c.Network.ID, c.Keys[seat])
			}
			for b.Loop() {
				var p *Poll
				for _, nonce := range nonces {
					p, _ = polls.Enrol(nonce, 0)
				}
				host.At += PollEvery
				polls.Send(host.At)
				var confirmed *Confirmation
				for seat := range answers {
					answers[seat].Asked = host.At
					polls.Take(roster.NewNode(roster.Certifier, 0, seat), &answers[seat])
					confirmed, _ = polls.Outcome(p, &c.Network.Genesis, host.At)
				}
				if confirmed == nil {
					b.Fatal("the poll is not confirmed")
				}
				for leaf := range nonces {
					p.Path(leaf)
				}
			}
		})
	}
}

// BenchmarkStatement gives what one poll costs a seat.
func BenchmarkStatement(b *testing.B) {
	answer, key := wire.PollAnswer{Poll: wire.Poll{Root: proof.Hash{1}}}, chaintest.Key("seat")
	for b.Loop() {
		answer.Sign(proof.Hash{}, key)
	}
}
