package certifier

import (
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
)

// answerPoll names the lock as well as the newest round. Five seats lock a round before it is
// certified, so an honest one of any five has, whether or not the announcement reached it.
func (c *Certifier) answerPoll(from roster.Node, m *wire.Poll) {
	answer := &wire.PollAnswer{Poll: *m, Round: c.latestRound().Header.Round, Unsure: wire.AnyRound}
	if c.mayVote() { // otherwise it may have lost its seat's lock, or never had it
		answer.Unsure = max(c.voter.Epoch.Base.Round, c.voter.State.Rank().Round)
	}
	c.env.Send(from.Name, answer)
}
