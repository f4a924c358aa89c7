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
					p.tree.Path(leaf)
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
