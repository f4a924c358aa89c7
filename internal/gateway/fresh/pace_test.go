package fresh

import (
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

func TestPollsGoAsFastAsFiveSeatsCanSign(t *testing.T) {
	const silent, forges = -1, -2
	const agent, liar = 100 * time.Millisecond, time.Hour
	for name, c := range map[string]struct {
		paces [roster.Seats]time.Duration
		want  time.Duration
	}{
		"keys in files":                    {[...]time.Duration{0, 0, 0, 0, 0, 0, 0}, PollEvery},
		"two agents":                       {[...]time.Duration{agent, agent, 0, 0, 0, 0, 0}, PollEvery},
		"seven agents":                     {[...]time.Duration{agent, agent, agent, agent, agent, agent, agent}, agent},
		"an agent that five need":          {[...]time.Duration{silent, silent, 0, 0, 0, 0, agent}, agent},
		"liars who answer first":           {[...]time.Duration{liar, liar, 0, 0, 0, 0, 0}, PollEvery},
		"liars who only claim to be quick": {[...]time.Duration{0, 0, 0, 0, agent, forges, forges}, agent},
		"a liar that five need":            {[...]time.Duration{liar, silent, silent, 0, 0, 0, 0}, slowestPace},
	} {
		chain, host := chaintest.New("net", proof.EmptyRoots(), 0), &netviewtest.Host{At: time.Second}
		view, err := netview.New(chain.Network, proof.Standard, host, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		polls := New(chain.Network.ID, view, host)
		var last, gap time.Duration
		for ; host.At < 4*time.Second; host.At += PollEvery {
			p, _ := polls.Enrol(proof.Nonce{1}, 0)
			if polls.Send(host.At); p.tree == nil {
				continue
			}
			last, gap = host.At, host.At-last
			for seat, pace := range c.paces {
				answer := wire.PollAnswer{Poll: p.Poll, Pace: max(pace, 0), Signature: proof.Signature{1}}
				if pace >= 0 {
					answer.Sign(chain.Network.ID, chain.Keys[seat])
				}
				if pace != silent {
					polls.Take(roster.NewNode(roster.Certifier, 0, seat), &answer)
					polls.Outcome(p, &chain.Network.Genesis, host.At)
				}
			}
		}
		if gap != c.want {
			t.Errorf("%s: polls are %v apart, want %v", name, gap, c.want)
		}
	}
}
