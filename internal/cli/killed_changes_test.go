package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/test/simhost"
)

const exitKilled = 137

// simulateKills is simulate, for a test that calls killAt.
func simulateKills(t *testing.T, test func(*testing.T)) {
	t.Helper()
	needsNodes(t)
	simhost.Test(t, func(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
		code, ended := exitKilled, make(chan struct{})
		go func() {
			defer close(ended)
			code = Run(ctx, args, stdin, stdout, stderr)
		}()
		<-ended
		return code
	}, test)
}

// killAt runs one of the operator's commands, which dies at a step.
func (u *user) killAt(step, line string) {
	u.Helper()
	if !simhost.Active() {
		u.Skip("the tests that are built with -tags faults kill real processes")
	}
	defer func(usual func(string)) { operator.CrashPoint = usual }(operator.CrashPoint)
	operator.CrashPoint = func(reached string) {
		if reached == step {
			runtime.Goexit()
		}
	}
	if code := u.start("%s --dir net", line).wait(); code != exitKilled {
		u.Fatalf("%s exited with %d, before the step %q", line, code, step)
	}
	u.check(os.Remove(u.path("net/operator/" + config.PIDFile))) // the kernel would free its lock
}

// otherChange adds a checker, or removes the one that it added. Either makes one roster.
func (u *user) otherChange() {
	u.Helper()
	if checkers := u.load("net/operator").Roster.Checkers(0); len(checkers) > 0 && !checkers[len(checkers)-1].Removed() {
		u.run(0, "checker remove --dir net --node %s", checkers[len(checkers)-1].Name)
	} else {
		u.run(0, "checker add --dir net --seat 0")
	}
}

func (u *user) rosterVersion() uint64 { return u.load("net/operator").Roster.Version }

const fiveApprovers = "net/certifier-0 net/certifier-1 net/certifier-2 net/certifier-4 net/certifier-5"

// killedChange is a command that is given once for each of its steps.
type killedChange struct {
	steps string
	// further is how many rosters the seats make by themselves.
	further uint64
	// begin readies the network for the i-th time, and returns the command.
	begin func(u *user, i int) string
	// help, if set, does what the change needs of people once its folders are written.
	help func(u *user)
}

func always(line string) func(*user, int) string { return func(*user, int) string { return line } }

// stepsOfAMove close the place, and promote the learner.
const stepsOfAMove = 2

const signingSteps = "staged committed adopted published "

var killedChanges = map[string]killedChange{
	"move":         {steps: signingSteps + "installed retired shown", further: stepsOfAMove, begin: always("move --node aggregator-0-2")},
	"move at once": {steps: signingSteps + "retired installed shown", begin: always("move --node aggregator-0-2 --at-once")},
	"split":        {steps: signingSteps + "installed shown", begin: always("split --shard 0 --replicas 1")},
	"gateway add":  {steps: signingSteps + "installed shown", begin: always("gateway add")},
	"checker add":  {steps: signingSteps + "installed shown", begin: always("checker add --seat 1")},
	"gateway remove": {steps: signingSteps + "retired shown", begin: func(u *user, _ int) string {
		return fmt.Sprint("gateway remove --node ", u.run(0, "gateway add --dir net")["name"])
	}},
	"checker remove": {steps: signingSteps + "retired shown", begin: func(u *user, _ int) string {
		u.run(0, "checker add --dir net --seat 1")
		checkers := u.load("net/operator").Roster.Checkers(1)
		return "checker remove --node " + checkers[len(checkers)-1].Name
	}},
	"archive set": {steps: signingSteps + "shown", begin: func(u *user, i int) string {
		return "archive set --archive " + u.path(fmt.Sprint("archive-", i))
	}},
	"replace a replica": {steps: signingSteps + "retired installed shown", begin: func(u *user, _ int) string {
		u.halt("aggregator-0-2", syscall.SIGKILL)
		return "replace --node aggregator-0-2"
	}},
	"replace a certifier": {
		steps: signingSteps + "retired installed",
		begin: func(u *user, _ int) string {
			u.halt("certifier-3", syscall.SIGKILL)
			return "replace --node certifier-3"
		},
		help: func(u *user) {
			u.run(0, "certifier approve --seat 3 --address %s %s", u.load("net/certifier-3").Self().Address, fiveApprovers)
		},
	},
	"certifier replace": {
		steps: signingSteps + "retired installed",
		begin: func(u *user, _ int) string {
			u.awaitReady("certifier-3")
			u.halt("certifier-3", syscall.SIGKILL) // one that runs keeps its folder until the approvals
			return "certifier replace --seat 3"
		},
		help: func(u *user) { u.approveForSeat3(u.load("net/certifier-3").PublicKey) },
	},
	"cancel": {steps: signingSteps + "retired returned shown", begin: func(u *user, _ int) string {
		u.awaitReady("certifier-3")
		u.halt("certifier-3", syscall.SIGKILL) // so that the folders change places
		u.wantRefusal("to approve", "certifier replace --dir net --seat 3 --timeout 2s")
		return "certifier replace --seat 3 --cancel"
	}},
}

// play requires that the killed run, another change and a second run make two rosters in all, beside the seats' own.
func (c killedChange) play(t *testing.T) {
	u := newUser(t)
	u.up("--round 1s")
	bound := u.spend(0, 1, 1, "")
	for i, step := range strings.Fields(c.steps) {
		line := c.begin(u, i)
		before := u.rosterVersion()
		u.killAt(step, line)
		u.otherChange()
		again := u.start("%s --dir net", line)
		if c.help != nil {
			u.eventually("it to ask for approvals", func() bool { return strings.Contains(again.Stdout.String(), "certifier approve") || again.Done() })
			c.help(u)
		}
		if code, made := again.wait(), u.rosterVersion()-before; code != 0 || made != 2+c.further {
			t.Fatalf("killed at %q and run again, %s exits with %d, and the two changes have made %d rosters", step, line, code, made)
		}
	}
	u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
	u.spend(0, 2, 1, "")
}

func TestAKilledChangeIsMadeOnceWhateverComesBetween(t *testing.T) {
	t.Parallel()
	changes := maps.Clone(killedChanges)
	for _, step := range strings.Fields(signingSteps + "installed shown") { // a shard cannot grow that often
		changes["grow "+step] = killedChange{steps: step, further: 1, begin: always("grow --shard 0")}
	}
	for name, c := range changes {
		t.Run(name, func(t *testing.T) { simulateKills(t, c.play) })
	}
}

// Only a network on many machines takes this command. The change between is one that needs no new machine.
func TestKilledSitesAreSetOnceWhateverComesBetween(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.writeText("hosts", "127.0.0.2\n127.0.0.3\n127.0.0.4\n127.0.0.5\n")
		u.run(0, "init --dir net --hosts hosts --archive none --round 1s")
		u.env = []string{fmt.Sprint("KEELSTONE_TOKEN=", u.run(0, "token add --dir net shop")["token"])}
		u.startFourMachines()
		u.run(0, "keygen --out owner")
		bound := u.spend(0, 1, 1, "")
		for i, step := range strings.Fields(signingSteps + "shown") {
			u.writeText("hosts", fmt.Sprintf("127.0.0.2 site=a%d\n127.0.0.3 site=b%[1]d\n127.0.0.4 site=c%[1]d\n127.0.0.5 site=d%[1]d\n", i))
			before, archive := u.rosterVersion(), u.path(fmt.Sprint("archive-", i))
			u.killAt(step, "sites set --hosts hosts")
			u.run(0, "archive set --dir net --archive %s", archive)
			u.run(0, "sites set --dir net --hosts hosts")
			r := u.rosterIn("net/127.0.0.2/aggregator-0-0")
			if r.Version != before+2 || r.Archive != archive || fmt.Sprint(r.Sites()) != fmt.Sprintf("[a%d b%[1]d c%[1]d d%[1]d]", i) {
				t.Fatalf("killed at %q and run again, the two changes have made %d rosters, with the sites %v and the archive %s", step, r.Version-before, r.Sites(), r.Archive)
			}
		}
		u.want(u.spend(3, 1, 2, ""), "round", bound["round"])
		u.spend(0, 2, 1, "")
	})
}

func TestAKilledRotationIsMadeOnceWhateverComesBetween(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		u := newUser(t)
		u.up("--round 1s --replicas 1")
		halfReplaced := []string{"switched-node.key", "switched-operator.json", "switched-network.json", "trusted", "handed-out"}
		for i, step := range append(halfReplaced, "keys-staged", "keys-committed", "taken-over", "evicted") {
			u.killAt(step, "operator rotate")
			if slices.Contains(halfReplaced, step) {
				u.wantRefusal("run `keelstone operator rotate` again", "checker add --dir net --seat 0")
			} else {
				u.otherChange()
			}
			u.run(0, "operator rotate --dir net")
			if former := u.load("net/operator").Trust.FormerKeys; len(former) != i+1 {
				t.Fatalf("killed at %q, rotation %d leaves %d former keys", step, i+1, len(former))
			}
		}
		u.spend(0, 1, 1, "")
	})
}

func TestAKilledRecoveryIsMadeOnceWhateverComesBetween(t *testing.T) {
	simulateKills(t, func(t *testing.T) {
		const name = "aggregator-1-0"
		u := newUser(t)
		u.up("--round 1s --shards 2 --replicas 1 --archive " + u.path("archive"))
		source := u.spread(7)
		bound := u.spend(0, source, 1, "")
		for i, step := range strings.Fields("prepared staged committed suspended adopted published retired installed restarted archived shown") {
			u.awaitArchive("current")
			u.halt(name, syscall.SIGKILL)
			u.killAt(step, "recover --shard 1")
			u.run(0, "checker add --dir net --seat %d", i%7)
			u.run(0, "recover --dir net --shard 1")
			if n, _ := u.load("net/operator").Roster.Node(name); len(n.FormerKeys)+int(n.ForgottenKeys) != i+1 {
				t.Errorf("killed at %q, recovery %d leaves %d former keys, and %d forgotten", step, i+1, len(n.FormerKeys), n.ForgottenKeys)
			}
			u.want(u.spend(3, source, 2, ""), "round", bound["round"])
		}
	})
}
