package certifier

import (
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// A signature takes the loop about 20 µs, and any gateway may ask for one. An honest one asks 50 times
// a second at most, and its polls come in a bunch after a stall of the link or of this loop.
const (
	signedPollsPerSecond = 60
	signedPollsAtOnce    = 100
)

// answerPoll names the lock as well as the newest round. Five seats lock a round before it is
// certified, so an honest one of any five has, whether or not the announcement reached it.
//
// Unlike a vote, the signature waits for no sync. It promises nothing, and a lock that is lost
// before it is synced was never voted for.
func (c *Certifier) answerPoll(from roster.Node, m *wire.Poll) {
	answer := &wire.PollAnswer{Poll: wire.Poll{Asked: m.Asked, Root: m.Root}, Round: c.latestRound().Header.Round, Unsure: c.lockedRound()}
	if answer.Unsure != wire.AnyRound && !m.Root.IsZero() && c.rations.take(from.Name, c.env.Elapsed()) {
		answer.Epoch = c.voter.Epoch.Number
		answer.Sign(c.env.Network.ID, c.env.Key)
		confirmations.Inc()
		for _, shard := range m.Shards[:min(len(m.Shards), roster.MaxShards)] {
			answer.Extents = append(answer.Extents, c.registry.Extent(shard))
		}
	}
	c.env.Send(from.Name, answer)
}

// lockedRound returns the newest round that may have been certified with this seat's vote.
func (c *Certifier) lockedRound() uint64 {
	if c.mayVote() && !c.seat.restsOnTheWord() {
		return max(c.voter.Epoch.Base.Round, c.voter.State.Rank().Round)
	}
	return wire.AnyRound // it may have lost its seat's lock, or never had it
}

func (c *Certifier) boundDeadlines() {
	if locked := c.lockedRound(); locked != wire.AnyRound {
		c.registry.BoundDeadlines(max(locked, c.latestRound().Header.Round))
	}
}

// rations gives each gateway its own share of signatures, so that one cannot use up another's. The roster bounds it.
type rations map[string]*rate.Limiter

func (r *rations) take(gateway string, now time.Duration) bool {
	if *r == nil {
		*r = rations{}
	}
	if (*r)[gateway] == nil {
		(*r)[gateway] = rate.NewLimiter(signedPollsPerSecond, signedPollsAtOnce)
	}
	return (*r)[gateway].AllowN(time.Unix(0, int64(now)), 1)
}
