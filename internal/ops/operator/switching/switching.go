// Package switching is the network operator's part of an upgrade. Package upgrade is the nodes'.
//
// Switching and finishing are one procedure: have the nodes prepare, sign a roster with the new
// release, and wait for rounds under it. Only the roster lasts, so a command that is killed is run again.
package switching

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/upgrade"
	"keelstone.example/keelstone/proof"
)

const (
	// The roster has this long, and these rounds more, to reach every node before the switch.
	notice, noticeRounds = time.Second, 4
	// absentGet is how long nodes may have never answered, or be unable to start the program, before that refuses a switch.
	absentGet = 5 * time.Second
	// busyGet is how long those that have answered may be silent or unready. All get it on the way back
	// from a program that does not run, as nodes keep trying that, and are silent during each try.
	busyGet = 30 * time.Second
	// stragglersGet is how long the last nodes are waited for, once the network runs.
	stragglersGet = 10 * time.Second
	// crashesGet is how long the network has to run all the same, once a node has said that its program crashed.
	crashesGet = 5 * time.Second
)

// Options say what to switch to. With neither To nor Back, that is the one new program that is staged.
type Options struct {
	To   string // a program's name
	Back bool   // to the program from before the upgrade
	// Without names nodes that are not waited for, and do not count.
	Without []string
}

// Result is how a switch has ended.
type Result struct {
	roster.Release
	// Missing names the nodes that do not run it.
	Missing []string `json:"missing"`
}

// Switch has the network run a staged program, on the stored format that it has.
func Switch(ctx context.Context, o *operator.Operator, how Options) (Result, error) {
	return enact(ctx, o, how, func(now roster.Release, a Answers) (roster.Release, error) {
		target, err := how.target(o.Roster, now, a)
		return switchedTo(now, target), err
	})
}

// Finish raises the stored format to the newest that the running program knows. There is then no going back.
func Finish(ctx context.Context, o *operator.Operator, how Options) (Result, error) {
	return enact(ctx, o, how, func(now roster.Release, a Answers) (roster.Release, error) {
		if lacks := notRunning(o.Roster, now, a); lacks != "" && now.Unfinished {
			return now, fmt.Errorf("%w %v, as it lacks %s: see `keelstone upgrade status`", errNotRunning, now.Program, lacks)
		}
		return finished(now), nil
	})
}

var errNotRunning = errors.New("the network does not run")

// planner returns the release that is to follow the present one.
type planner func(roster.Release, Answers) (roster.Release, error)

func enact(ctx context.Context, o *operator.Operator, how Options, plan planner) (Result, error) {
	if err := how.checkAbsentees(o.Roster); err != nil {
		return Result{}, err
	}
	patience := absentGet
	if how.Back {
		patience = busyGet
	}
	now, next, a, err := decide(ctx, o, plan, patience)
	if err != nil {
		return Result{}, err
	}
	// Nodes that have gone back by themselves try a program again only for a new roster.
	retry := a.crashes(o.Roster) != nil && notRunning(o.Roster, now, a) != ""
	if !sameBesideRound(now, next) || retry {
		if notRunning(o.Roster, now, a) == "" {
			patience = absentGet
		}
		how.Back = next.WentBack() // as --to can name that program too
		if a, err = prepare(ctx, o, how, next, a, patience); err != nil {
			_ = o.Withdraw(ctx, operator.UpgradeRequest) // a seat may still have a killed switch's request; the next command tries again
			return Result{}, err
		}
		if err := sign(ctx, o, next, a); err != nil {
			return Result{}, err
		}
		next = o.Roster.Release
	}
	return await(ctx, o, next, a)
}

// decide plans from the nodes' answers. It asks again while too few are running, as they may be busy, or returning to the old program.
func decide(ctx context.Context, o *operator.Operator, plan planner, patience time.Duration) (now, next roster.Release, a Answers, err error) {
	for began := time.Now(); ; time.Sleep(operator.PollEvery) {
		a = Ask(ctx, o)
		if vouched(a, func(a *upgrade.Answer) uint64 { return a.Roster }) > o.Roster.Version { // this folder is from a backup
			if _, err := o.Survey(ctx); err != nil {
				return now, next, a, err
			}
		}
		if now, err = present(o.Roster, a); err == nil {
			next, err = plan(now, a)
		}
		mayPass := errors.Is(err, operator.ErrTooFewReady) || errors.Is(err, errNotRunning)
		if !mayPass || time.Since(began) > patience || ctx.Err() != nil {
			return now, next, a, err
		}
		o.Waiting("waiting for the nodes to be ready")
	}
}

func sameBesideRound(a, b roster.Release) bool {
	return a.Program == b.Program && a.Format == b.Format && a.Unfinished == b.Unfinished
}

func prepare(ctx context.Context, o *operator.Operator, how Options, next roster.Release, a Answers, patience time.Duration) (Answers, error) {
	p := newPreparation(o.Roster, how, a, patience, time.Now())
	defer operator.CrashPoint("prepared")
	return poll(ctx, o, upgrade.Question{Prepare: next}, a, func(a Answers) (string, error) { return p.judge(a, time.Now()) })
}

// sign publishes a release, with a round that is just ahead.
func sign(ctx context.Context, o *operator.Operator, next roster.Release, a Answers) error {
	request := fmt.Sprint(operator.UpgradeRequest, next.Program, next.Format, next.Unfinished)
	_, err := o.Begin(ctx, request, func(d *operator.Draft, _ *operator.Survey) error {
		round := vouched(ask(ctx, o, upgrade.Question{Prepare: next}, a, 0), roundOf)
		next.Round = round + noticeRounds + uint64(notice/o.Network.RoundLength)
		if next.Round == o.Roster.Release.Round {
			next.Round++ // which is how a node tells a new try
		}
		d.Roster.Release = next
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	o.Say(fmt.Sprintf("the nodes switch after round %d", o.Roster.Release.Round))
	return o.ForgetOwn()
}

// await waits for the network to run a release.
func await(ctx context.Context, o *operator.Operator, r roster.Release, a Answers) (Result, error) {
	stoppedAt, soundAt := time.Now(), time.Now()
	expected := a.such(o.Roster.Servers(), func(a *upgrade.Answer) bool { return slices.Contains(a.Staged, r.Program) || hasFix(r, a) })
	a, err := poll(ctx, o, upgrade.Question{}, a, func(a Answers) (string, error) {
		nodes := o.Roster
		o.Show(ctx, a.such(nodes.Servers(), func(a *upgrade.Answer) bool { return a.Roster < nodes.Version }))
		lacks, crashes := notRunning(nodes, r, a), a.crashes(nodes)
		if !a.crashesBelieved(nodes) {
			soundAt = time.Now()
		}
		late := slices.DeleteFunc(slices.Clone(expected), func(n roster.Node) bool { return a[n.Name] != nil && runs(r, a[n.Name]) })
		switch {
		case lacks != "" && time.Since(soundAt) > crashesGet:
			return "", operator.ChoiceError(fmt.Sprintf("%v crashes, so the network lacks %s. Run `keelstone upgrade switch --back --dir %s`\n%s",
				r.Program, lacks, o.Root, strings.Join(crashes, "\n")))
		case lacks != "":
			stoppedAt = time.Now()
			return strings.Join(append([]string{lacks + " on " + r.Program.Name}, crashes...), ";"), nil
		case len(late) > 0 && time.Since(stoppedAt) < stragglersGet:
			return late[0].Name, nil
		}
		return "", nil
	})
	missing := slices.DeleteFunc(o.Roster.Servers(), func(n roster.Node) bool { return a[n.Name] != nil && obeys(r, a[n.Name]) })
	return Result{r, namesOf(missing)}, err
}

func obeys(r roster.Release, a *upgrade.Answer) bool {
	return (r.Admits(a.Runs) || hasFix(r, a) && a.Runs == a.Fix.Program) && a.Format >= r.Format
}

// hasFix reports whether a node goes back to a program of its own, in place of the release's.
func hasFix(r roster.Release, a *upgrade.Answer) bool { return r.WentBack() && a.Fix.For == r.Program }

func runs(r roster.Release, a *upgrade.Answer) bool {
	return obeys(r, a) && a.Ready && a.Round > r.Round
}

// notRunning says what the network lacks to serve under a release, if anything.
func notRunning(nodes *roster.Roster, r roster.Release, a Answers) string {
	running := func(group []roster.Node) []roster.Node {
		return a.such(group, func(a *upgrade.Answer) bool { return runs(r, a) })
	}
	if len(running(nodes.Certifiers())) < proof.Quorum {
		return "rounds from five certifiers"
	}
	return strings.Join(lackingMajorities(nodes, a, running), ", ")
}

// crashesBelieved reports whether a node that cannot be lying says that the program has crashed.
func (a Answers) crashesBelieved(nodes *roster.Roster) bool {
	seats := map[int]bool{}
	for _, n := range a.crashed(nodes) {
		if n.Role == roster.Aggregator || n.Role == roster.Gateway {
			return true
		}
		seats[n.Seat()] = true
	}
	return len(seats) >= someHonest
}

// crashed leaves out nodes that have an earlier roster, as they may speak of another program.
func (a Answers) crashed(nodes *roster.Roster) []roster.Node {
	return a.such(nodes.Servers(), func(a *upgrade.Answer) bool { return a.Crashed != "" && a.Roster >= nodes.Version })
}

// crashes has a line for each node on which the roster's program has crashed.
func (a Answers) crashes(nodes *roster.Roster) (lines []string) {
	for _, n := range a.crashed(nodes) {
		lines = append(lines, fmt.Sprintf("  %s: it ended with %s", n.Name, a[n.Name].Crashed))
	}
	return lines
}
