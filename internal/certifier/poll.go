package certifier

import (
	"time"

	"golang.org/x/time/rate"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/proof"
)

// A signature takes the loop about 20 µs, and any gateway may ask for one. An honest one asks 50 times
// a second at most, and its polls come in a bunch after a stall of the link or of this loop.
const (
	signedPollsPerSecond = 60
	signedPollsAtOnce    = 100
	askingLasts          = 2 * time.Second
)

// answerPoll names the lock as well as the newest round. Five seats lock a round before it is
// certified, so an honest one of any five has, whether or not the announcement reached it.
//
// The answer names its generation, as this process may have been replaced without knowing. Its successor locks
// nothing until five peers have left this generation, and then too few are left in it to confirm anything.
//
// Unlike a vote, the signature waits for no sync. It promises nothing, and a lock that is lost
// before it is synced was never voted for.
func (c *Certifier) answerPoll(from roster.Node, m *wire.Poll) {
	answer := &wire.PollAnswer{Poll: wire.Poll{Asked: m.Asked, Root: m.Root}, Round: c.latestRound().Header.Round, Unsure: c.lockedRound()}
	if answer.Unsure == wire.AnyRound || m.Root.IsZero() || !c.rations.take(from.Name, c.env.Elapsed()) {
		c.env.Send(from.Name, answer)
		return
	}
	signed := *answer
	signed.Epoch, signed.Generation, signed.Pace = c.voter.Epoch.Number, c.env.Entry().Generation(), c.pollPace()
	for _, shard := range m.Shards[:min(len(m.Shards), roster.MaxShards)] {
		signed.Extents = append(signed.Extents, c.registry.Extent(shard))
	}
	c.signUnder(c.right(), from.Name, func(signatures []proof.Signature) {
		if signatures != nil {
			confirmations.Inc()
			signed.Signature, answer = signatures[0], &signed
		}
		c.env.Send(from.Name, answer)
	}, signed.Statement(c.env.Network.ID))
}

// pollPace is wire.PollAnswer.Pace. It shares two thirds of an agent's time among the gateways that are asking.
func (c *Certifier) pollPace() time.Duration {
	spacing := c.env.Signer().Health().Spacing
	if spacing == 0 {
		return 0
	}
	return spacing * time.Duration(c.rations.askers(c.env.Elapsed())) * 3 / 2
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
type rations map[string]*ration

type ration struct {
	*rate.Limiter
	askedAt time.Duration
}

// askers counts the gateways that have lately asked.
func (r rations) askers(now time.Duration) (count int) {
	for _, gateway := range r {
		if now-gateway.askedAt < askingLasts {
			count++
		}
	}
	return count
}

func (r *rations) take(gateway string, now time.Duration) bool {
	if *r == nil {
		*r = rations{}
	}
	if (*r)[gateway] == nil {
		(*r)[gateway] = &ration{Limiter: rate.NewLimiter(signedPollsPerSecond, signedPollsAtOnce)}
	}
	(*r)[gateway].askedAt = now
	return (*r)[gateway].AllowN(time.Unix(0, int64(now)), 1)
}
