package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/diagnosis"
)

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

func describeProblems(problems []client.Problem) string {
	var text strings.Builder
	for _, p := range problems {
		fmt.Fprintf(&text, "%-8s  %s [%s]\n", strings.ToUpper(p.Severity), p.Cause, p.Kind)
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
