package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/diagnosis"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

type problemResult struct {
	client.Problem
	Machine string `json:"machine,omitzero"` // if all its nodes are on one, and the roster is at hand
}

// nameMachines names the machine of each problem, if the network's file lies in a node's folder or beside the operator's.
func nameMachines(problems []problemResult, networkFile string, network *proof.Network) error {
	dir := filepath.Dir(networkFile)
	folders := []string{filepath.Join(dir, roster.OperatorName), dir}
	at := slices.IndexFunc(folders, func(dir string) bool { return config.Exists(filepath.Join(dir, config.RosterFile)) })
	if at < 0 || len(problems) == 0 {
		return nil
	}
	folder, err := config.Load(folders[at])
	if err != nil {
		return err
	}
	if folder.Network.ID != network.ID {
		return fmt.Errorf("%s belongs to another network", folder.Dir)
	}
	for i, p := range problems {
		var machines []string
		for _, name := range p.Nodes {
			n, _ := folder.Roster.Node(name)
			machines = append(machines, n.Home())
		}
		if machines = slices.Compact(machines); len(machines) == 1 && machines[0] != "" {
			problems[i].Machine, problems[i].Next = machines[0], diagnosis.NameMachine(p.Next, machines[0])
		}
	}
	return nil
}

// askStatus also asks whether the named nodes, machines and sites can be stopped, if there are any.
func askStatus(ctx context.Context, c *client.Client, stopping []string) (client.Status, error) {
	if len(stopping) == 0 {
		return c.Status(ctx)
	}
	status, err := c.CanStop(ctx, stopping...)
	if refusal, ok := errors.AsType[*connect.Error](err); ok && refusal.Code() == connect.CodeInvalidArgument {
		return status, usagef("--can-stop: the gateway says %q", refusal.Message())
	}
	return status, err
}

func (r statusResult) describeDiagnosis() string {
	switch {
	case len(r.Margins) == 0: // a mirror makes none
		return ""
	case len(r.Problems) == 0:
		return "no problems\n" + describeMargins(r.Margins)
	}
	return describeProblems(r.Problems) + "\n" + describeMargins(r.Margins)
}

func describeProblems(problems []problemResult) string {
	var text strings.Builder
	for _, p := range problems {
		fmt.Fprintf(&text, "%-8s  %s [%s]\n", strings.ToUpper(p.Severity), p.Cause, p.Kind)
		if p.Machine != "" {
			fmt.Fprintf(&text, "          Machine: %s\n", p.Machine)
		}
		if p.Effect != "" {
			fmt.Fprintf(&text, "          %s\n", p.Effect)
		}
		fmt.Fprintf(&text, "          Next: %s\n", p.Next)
	}
	return text.String()
}

// describeMargins says how many more faults each group can take. Shards that are alike share a line.
func describeMargins(margins []client.Margin) string {
	var groups []string
	shards := map[string][]uint16{}
	for _, m := range margins {
		spare := fmt.Sprintf("%d of %d", m.Spare, m.Members)
		if m.Spare < 0 {
			spare = fmt.Sprintf("%d TOO FEW", -m.Spare)
		}
		if m.Slow > 0 {
			spare += fmt.Sprintf(" (%d slow)", m.Slow)
		}
		if m.Shard == nil {
			groups = append(groups, m.Group+": "+spare)
		} else {
			shards[spare] = append(shards[spare], uint16(*m.Shard))
		}
	}
	text := "spare   " + strings.Join(groups, "; ") + "\n"
	for _, spare := range slices.Sorted(maps.Keys(shards)) {
		text += fmt.Sprintf("spare   shard %s: %s\n", diagnosis.InRuns(shards[spare]), spare)
	}
	return text
}

func describeStop(s client.Stop) string {
	nodes := strings.Join(s.Nodes, ", ")
	if s.Safe {
		return "yes: " + nodes + " can be stopped now\n"
	}
	return "NO: do not stop " + nodes + " now\n  " + strings.Join(s.Obstacles, "\n  ") + "\n"
}
