package gateway_test

import (
	"bytes"
	"testing"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
	"keelstone.example/keelstone/proof"
)

func TestAHeldHashIsTrueOrMissingWhateverReplicasSay(t *testing.T) {
	const held = 200
	for name, lie := range map[string]func(*wire.Rounds){
		"none":            nil,
		"another header":  func(m *wire.Rounds) { m.Headers[0].Leaves++ },
		"no path":         func(m *wire.Rounds) { m.Tie = nil },
		"too few headers": func(m *wire.Rounds) { m.Headers = nil },
		"a whole other chain": func(m *wire.Rounds) {
			m.Headers[0].Leaves++
			for i := 1; i < len(m.Headers); i++ {
				m.Headers[i].Previous = m.Headers[i-1].Hash()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *gatewaytest.Network, _ *terminal) {
				var truth proof.Hash
				var fetches int
				n.Skip(1000)
				n.Do(func() {
					truth = n.Chain.Rounds[held].Header.Hash()
					n.Lose = func(_, _ string, m any) bool {
						if rounds, is := m.(*wire.Rounds); is {
							if fetches++; lie != nil {
								lie(rounds)
							}
						}
						return false
					}
				})
				ask := func(round uint64) []byte {
					a, err := rpcClient(overHTTP2(n.Dial), "").Lookup(t.Context(), &pb.LookupRequest{StateId: proof.Hash{}.String(), HeldRound: round})
					if err != nil || a.Outcome != pb.Outcome_OUTCOME_UNSPENT {
						t.Fatal(a, err)
					}
					return a.HeldHash
				}
				if got := ask(0); len(got) > 0 || fetches > 0 {
					t.Errorf("a request that names no round gets %x, and costs %d fetches", got, fetches)
				}
				want := truth[:pb.HeldHashSize]
				if lie != nil {
					want = nil
				}
				if got := ask(held); !bytes.Equal(got, want) {
					t.Errorf("got %x, want %x", got, want)
				}
			})
		})
	}
}
