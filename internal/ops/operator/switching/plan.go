package switching

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/proof"
)

// present returns the release that is in force. Until the first upgrade the roster names none, so the certifiers say.
func present(nodes *roster.Roster, a Answers) (roster.Release, error) {
	r := nodes.Release
	if seats := a.seats(nodes); seats < proof.Quorum {
		return r, fmt.Errorf("five certifiers must answer, and %d do: %w", seats, operator.ErrTooFewReady)
	}
	running := a.programs(nodes, func(a *upgrade.Answer) []roster.Program { return []roster.Program{a.Runs} })
	stored := vouched(a, func(a *upgrade.Answer) int { return a.Format })
	if slices.ContainsFunc(running, r.Admits) { // otherwise they have not obeyed its format either
		stored = max(stored, r.Format)
	}
	if r.Format = stored; !r.IsZero() {
		return r, nil
	}
	if running == nil {
		return r, errors.New("no three certifiers run the same program: see `keelstone upgrade status`")
	}
	r.Program = running[0]
	return r, nil
}

// target chooses the program to switch to. With no flag it never leaves one that is on trial, so the command can be repeated.
func (how Options) target(nodes *roster.Roster, now roster.Release, a Answers) (roster.Program, error) {
	switch {
	case how.Back && (!now.Unfinished || now.Former == nil):
		return now.Program, errors.New("no upgrade is under way, so there is nothing to go back to")
	case how.Back:
		return now.Former[len(now.Former)-1], nil
	case how.To == now.Program.Name && how.To != "", how.To == "" && now.OnTrial():
		return now.Program, nil
	}
	staged := a.programs(nodes, func(a *upgrade.Answer) []roster.Program {
		return slices.DeleteFunc(slices.Clone(a.Staged), func(p roster.Program) bool { return how.To == "" && p == a.Fix.Program })
	})
	staged = slices.DeleteFunc(staged, func(p roster.Program) bool {
		if how.To != "" {
			return p.Name != how.To
		}
		return p == now.Program || slices.Contains(now.Former, p)
	})
	switch {
	case len(staged) == 0:
		return now.Program, errors.New("no such program is staged on three certifiers: have each node's operator run `keelstone upgrade stage`. " +
			"`keelstone upgrade status` shows who has")
	case len(staged) > 1:
		return now.Program, operator.ChoiceError(fmt.Sprintf("several programs are staged, so name one with --to: %v", staged))
	case !staged[0].Keeps(now.Format):
		return now.Program, fmt.Errorf("%v cannot run on format %d, which the network stores", staged[0], now.Format)
	}
	return staged[0], nil
}

func switchedTo(now roster.Release, p roster.Program) roster.Release {
	if p == now.Program {
		return now
	}
	if !now.Unfinished {
		now.Former = append(slices.DeleteFunc(slices.Clone(now.Former), func(former roster.Program) bool { return former == p }), now.Program)
	}
	now.Program, now.Unfinished = p, true
	return now
}

func finished(now roster.Release) roster.Release {
	now.Former = slices.DeleteFunc(slices.Clone(now.Former), func(p roster.Program) bool { return p == now.Program })
	now.Format, now.Unfinished = max(now.Format, now.Program.NewestFormat), false
	return now
}

func (how Options) checkAbsentees(nodes *roster.Roster) error {
	seats := map[string]bool{}
	for _, name := range how.Without {
		n, listed := nodes.Node(name)
		if !listed {
			return fmt.Errorf("--without names %q, which is not in the roster", name)
		}
		if n.Role == roster.Certifier {
			seats[name] = true
		}
	}
	if len(seats) > roster.Seats-proof.Quorum {
		return errors.New("--without may name at most two certifiers, as rounds need five")
	}
	return nil
}

// judgePrepared says whom a switch waits for, or why it must not be made.
func (how Options) judgePrepared(nodes *roster.Roster, a Answers) (awaited string, err error) {
	counted := func(group []roster.Node) []roster.Node {
		return slices.DeleteFunc(slices.Clone(group), func(n roster.Node) bool { return slices.Contains(how.Without, n.Name) })
	}
	// A seat whose data is not yet intact would have to rejoin after the switch, and briefs no other. But one that
	// was resumed is intact only after a round, and must not bar the way back from a program that has none.
	roundsRun := len(a.such(nodes.Aggregators(), ready)) > 0
	able := func(group []roster.Node) []roster.Node {
		serving := len(a.such(group, ready)) > 0 // if none is, as after a bad switch, none is to be preferred
		return a.such(counted(group), func(a *upgrade.Answer) bool {
			return a.Problem == "" && (a.Ready || !serving) && (!a.Doubtful || !roundsRun)
		})
	}
	var lacks []string
	// Five would not do: two of them may lie, which would leave three seats on the new program.
	for _, seat := range counted(nodes.Certifiers()) {
		for _, n := range append(counted(a.such(nodes.ServingCheckers(seat.Index), answered)), seat) {
			if len(able([]roster.Node{n})) == 0 {
				lacks = append(lacks, n.Name)
			}
		}
	}
	if lacks != nil {
		lacks = []string{"all seven seats, or --without " + strings.Join(lacks, ",")}
	}
	// The way back is for nodes that the new program has brought down, so it cannot wait for them. It only keeps
	// a group that still serves from being stopped, and waits for those that would otherwise have to start cold.
	needed, awaitable := able, counted(nodes.Servers())
	if how.Back {
		needed = func(group []roster.Node) []roster.Node {
			if !most(a.such(counted(group), ready), group) {
				return group
			}
			return able(group)
		}
		awaitable = slices.DeleteFunc(awaitable, func(n roster.Node) bool {
			return (n.Role.HoldsShard() || n.Role == roster.Gateway) && (a[n.Name] == nil || !a[n.Name].Ready)
		})
	}
	lacks = append(lacks, lackingMajorities(nodes, a, needed)...)
	if lacks != nil {
		return "", fmt.Errorf("%w. It needs %s\n%s", errUnprepared, strings.Join(lacks, "; "), strings.Join(a.obstacles(nodes), "\n"))
	}
	if loading := a.such(awaitable, func(a *upgrade.Answer) bool { return !a.Prepared && a.Problem == "" }); len(loading) > 0 {
		return fmt.Sprintf("%d nodes to load the program, such as %s", len(loading), loading[0].Name), nil
	}
	return "", nil
}

var errUnprepared = errors.New("too few nodes can switch")

// lackingMajorities names the groups of which rounds or clients need most, and most are not chosen.
func lackingMajorities(nodes *roster.Roster, a Answers, choose func([]roster.Node) []roster.Node) (lacks []string) {
	for _, shard := range nodes.Shards() {
		if replicas := nodes.Replicas(shard); !most(choose(replicas), replicas) {
			lacks = append(lacks, fmt.Sprintf("most replicas of shard %d", shard))
		}
	}
	if candidates := nodes.Candidates(); lacks == nil && !most(choose(candidates), candidates) {
		lacks = append(lacks, "most of the sequencer's candidates")
	}
	if gateways := a.such(nodes.ServingGateways(), answered); len(gateways) > 0 && !most(choose(gateways), gateways) {
		lacks = append(lacks, "most of the gateways that run")
	}
	return lacks
}

// obstacles has a line for each node that cannot switch.
func (a Answers) obstacles(nodes *roster.Roster) (lines []string) {
	for _, n := range nodes.Servers() {
		switch answer := a[n.Name]; {
		case answer == nil:
			lines = append(lines, fmt.Sprintf("  %s: it does not answer", n.Name))
		case answer.Problem != "":
			lines = append(lines, fmt.Sprintf("  %s: %s", n.Name, answer.Problem))
		case !answer.Ready:
			lines = append(lines, fmt.Sprintf("  %s: it is not ready", n.Name))
		case answer.Doubtful:
			lines = append(lines, fmt.Sprintf("  %s: it has not seen a round through on intact data, so it could not vote after a switch", n.Name))
		}
	}
	return lines
}
