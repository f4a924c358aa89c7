package switching

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/proof"
)

// someHonest is enough certifiers to include an honest one.
const someHonest = roster.Seats - proof.Quorum + 1

// Answers has those of the nodes that gave one, by name.
type Answers map[string]*upgrade.Answer

// Ask asks every node how it stands.
func Ask(ctx context.Context, o *operator.Operator) Answers {
	return ask(ctx, o, upgrade.Question{}, nil, 0)
}

// ask gives a node that was silent in the answers before only a moment, and some time more, so that a dead machine does not slow each call.
func ask(ctx context.Context, o *operator.Operator, q upgrade.Question, before Answers, more time.Duration) Answers {
	const moment = 2 * operator.PollEvery
	brief, cancel := context.WithTimeout(ctx, moment+more)
	defer cancel()
	nodes := o.Roster.Servers()
	replies := make([]*upgrade.Answer, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		limit := ctx
		if before != nil && before[n.Name] == nil {
			limit = brief
		}
		calls.Go(func() { replies[i], _ = upgrade.Ask(limit, o.Transport(), n, q) })
	}
	calls.Wait()
	answers := Answers{}
	for i, reply := range replies {
		if reply != nil {
			answers[nodes[i].Name] = reply
		}
	}
	return answers
}

// poll asks until judge has no more to wait for, or fails. The longer that takes, the longer a slow node gets.
func poll(ctx context.Context, o *operator.Operator, q upgrade.Question, a Answers, judge func(Answers) (awaited string, err error)) (Answers, error) {
	began := time.Now()
	for awaited := "the nodes to answer"; ; time.Sleep(operator.PollEvery) {
		if a = ask(ctx, o, q, a, time.Since(began)/2); ctx.Err() != nil {
			return nil, stoppedWaiting(awaited)
		}
		var err error
		if awaited, err = judge(a); awaited == "" || err != nil {
			return a, err
		}
		o.Waiting("waiting for " + awaited)
	}
}

type stoppedWaiting string

func (s stoppedWaiting) Error() string { return "stopped waiting for " + string(s) }

// such lists the nodes that have answered so.
func (a Answers) such(nodes []roster.Node, says func(*upgrade.Answer) bool) []roster.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n roster.Node) bool { return a[n.Name] == nil || !says(a[n.Name]) })
}

func (a Answers) seats(nodes *roster.Roster) int { return len(a.such(nodes.Certifiers(), answered)) }

// vouched returns the most that three certifiers say of something. Two liars can neither raise it, nor lower it if five answer.
func vouched[T cmp.Ordered](a Answers, says func(*upgrade.Answer) T) T {
	var bySeat [roster.Seats]T
	for seat := range bySeat {
		if answer := a[roster.CertifierName(seat)]; answer != nil {
			bySeat[seat] = says(answer)
		}
	}
	return fence.Vouched(bySeat, cmp.Compare)
}

// programs lists those that three certifiers name.
func (a Answers) programs(nodes *roster.Roster, names func(*upgrade.Answer) []roster.Program) (agreed []roster.Program) {
	seats := a.such(nodes.Certifiers(), answered)
	for _, seat := range seats {
		for _, p := range names(a[seat.Name]) {
			naming := a.such(seats, func(other *upgrade.Answer) bool { return slices.Contains(names(other), p) })
			if len(naming) >= someHonest && !slices.Contains(agreed, p) {
				agreed = append(agreed, p)
			}
		}
	}
	return agreed
}

func answered(*upgrade.Answer) bool     { return true }
func ready(a *upgrade.Answer) bool      { return a.Ready }
func roundOf(a *upgrade.Answer) uint64  { return a.Round }
func most(some, all []roster.Node) bool { return 2*len(some) > len(all) }

func namesOf(nodes []roster.Node) []string {
	names := []string{}
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
