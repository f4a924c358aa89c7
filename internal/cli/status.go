package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/internal/cluster/diagnosis"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newStatusCommand) }

// exitNotReady is the exit code of status when --require is not met, or --can-stop says no.
const exitNotReady = 8

// The words that --require takes beside the names of nodes.
const (
	everyNode  = "all"
	noCritical = "no-critical"
)

type statusResult struct {
	Problems []problemResult `json:"problems"`
	Margins  []client.Margin `json:"margins"`
	CanStop  *client.Stop    `json:"can_stop,omitzero"`

	Round   uint64        `json:"round"`
	Root    proof.Hash    `json:"root"`
	Leaves  uint64        `json:"leaves"`
	Epoch   uint32        `json:"epoch"`
	Time    time.Time     `json:"time"`
	Paused  bool          `json:"paused"`
	Nodes   []nodeResult  `json:"nodes"`
	Archive archiveResult `json:"archive"`
	// Queued are the shards that splits have yet to make, in their turn.
	Queued    []uint16         `json:"queued_shards,omitzero"`
	Forecasts []forecastResult `json:"forecasts"`
}

type archiveResult struct {
	State  string `json:"state"`
	Round  uint64 `json:"round"`
	Detail string `json:"detail,omitzero"`
}

// String is empty for a local network that has no archive.
func (a archiveResult) String() string {
	switch {
	case a.Detail != "":
		return fmt.Sprintf("archive %s: %s\n", strings.ToUpper(a.State), a.Detail)
	case a.State == "current":
		return fmt.Sprintf("archive current, to round %d\n", a.Round)
	}
	return ""
}

type nodeResult struct {
	Name    string  `json:"name"`
	Up      bool    `json:"up"`
	Ready   bool    `json:"ready"`
	Leader  bool    `json:"leader"`
	Round   uint64  `json:"round"`
	Detail  string  `json:"detail,omitzero"`
	Version *string `json:"version"`
	Site    string  `json:"site,omitzero"`

	Sequencer   bool `json:"sequencer,omitzero"`
	QuorumStart bool `json:"quorum_start,omitzero"`
}

func newStatusCommand() *cobra.Command {
	var f networkFlags
	var required, stopping []string
	cmd := &cobra.Command{
		Use:   "status --network F",
		Short: "Show what is wrong, the newest certified round and each node's health",
		Long: `Shows the network's problems, worst first, each with its cause and the next step. Then come
the faults that it can still take, the newest certified round, and each node's health. The
round is verified, and the rest is a gateway's word. It answers even while rounds are paused.

A gateway tells nobody where the nodes run. To see which machine a problem is on, give the
network.json that lies in a node's folder, or beside the operator's.`,
		Example: `  keelstone status --network net/network.json
  keelstone status --network net/network.json --can-stop certifier-3 && echo "safe to restart it"`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("can-stop") && len(stopping) == 0 {
				return usagef("--can-stop needs the name of a node, machine or site")
			}
			network, c, err := f.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			status, err := askStatus(cmd.Context(), c, stopping)
			if err != nil {
				return err
			}
			result := newStatusResult(status)
			if err := nameMachines(result.Problems, f.file(), network); err != nil {
				warn(cmd, "cannot name the machines: %v", err)
			}
			unmet, err := result.unmet(required)
			if err != nil {
				return err
			}
			if err := emit(cmd, result, result.String()); err != nil {
				return err
			}
			for _, why := range unmet {
				warn(cmd, "%s", why)
			}
			if len(unmet) > 0 || status.Stop != nil && !status.Stop.Safe {
				return exitCode(exitNotReady)
			}
			return nil
		},
	}
	f.add(cmd)
	cmd.Flags().StringSliceVar(&required, "require", nil, "exit with 8 unless these `nodes` are ready: names with commas between, or all. Add no-critical to ask for no critical problem")
	cmd.Flags().StringSliceVar(&stopping, "can-stop", nil, "exit with 8 unless the nodes, machines or sites with these `names` can be stopped together now")
	return cmd
}

// unmet says how the network falls short of --require.
func (r statusResult) unmet(required []string) (reasons []string, err error) {
	for _, name := range required {
		listed := slices.ContainsFunc(r.Nodes, func(n nodeResult) bool { return n.Name == name })
		if !listed && name != everyNode && name != noCritical {
			return nil, usagef("--require names %q, and the network has no such node", name)
		}
	}
	var unready []string
	for _, n := range r.Nodes {
		if !n.Ready && (slices.Contains(required, everyNode) || slices.Contains(required, n.Name)) {
			unready = append(unready, n.Name)
		}
	}
	if len(unready) > 0 {
		reasons = append(reasons, "not ready: "+strings.Join(unready, ", "))
	}
	switch {
	case !slices.Contains(required, noCritical):
	case len(r.Margins) == 0:
		reasons = append(reasons, "a mirror cannot say whether there is a critical problem: ask a gateway")
	case slices.ContainsFunc(r.Problems, func(p problemResult) bool { return p.Severity == string(diagnosis.Critical) }):
		reasons = append(reasons, "there is a critical problem")
	}
	return reasons, nil
}

func newStatusResult(s client.Status) statusResult {
	h := s.Checkpoint.Header
	result := statusResult{
		[]problemResult{}, append([]client.Margin{}, s.Margins...), s.Stop,
		h.Round, h.Root, h.Leaves, h.Epoch, time.UnixMilli(h.Time).UTC(), s.Paused, []nodeResult{}, archiveResult(s.Archive), queuedShards(s), []forecastResult{},
	}
	for _, p := range s.Problems {
		result.Problems = append(result.Problems, problemResult{Problem: p})
	}
	for _, f := range s.Forecasts {
		result.Forecasts = append(result.Forecasts, forecastResult(f))
	}
	for _, n := range s.Nodes {
		node := nodeResult{n.Name, n.Up, n.Ready, n.Leader, n.Round, n.Detail, nil, n.Site, n.Sequencer, n.QuorumStart}
		if n.Version != "" {
			node.Version = &n.Version
		}
		result.Nodes = append(result.Nodes, node)
	}
	return result
}

// unheardStates replace "down" for a node that the gateway does not hear, and that runs.
var unheardStates = map[diagnosis.Kind]string{diagnosis.MissedSwitch: "on another program", diagnosis.LinkCut: "not heard by this gateway"}

func (r statusResult) String() string {
	if r.CanStop != nil {
		return describeStop(*r.CanStop) + describeProblems(r.Problems)
	}
	var text strings.Builder
	text.WriteString(r.describeDiagnosis())
	fmt.Fprintf(&text, "round   %d", r.Round)
	if r.Round > 0 { // the genesis has no date
		fmt.Fprintf(&text, ", closed %v ago", time.Since(r.Time).Round(100*time.Millisecond))
	}
	if r.Paused {
		text.WriteString("; ROUNDS ARE PAUSED")
	}
	if r.Paused && r.Round == 0 {
		text.WriteString("\n        that is the genesis: the gateway has heard of no round since it started, and the nodes may hold later ones")
	}
	fmt.Fprintf(&text, "\nroot    %s\nleaves  %s\n%s", r.Root, count(r.Leaves), r.Archive)
	text.WriteString(describeQueue(r.Queued) + r.describeColdStart() + summariseSites(r.Nodes))
	for _, f := range r.Forecasts {
		fmt.Fprintln(&text, f)
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, n := range r.Nodes {
		state := "down"
		if n.Ready {
			state = "ready"
		} else if n.Up {
			state = "up, not ready"
		} else if i := slices.IndexFunc(r.Problems, func(p problemResult) bool { return p.Node == n.Name }); i >= 0 {
			state = cmp.Or(unheardStates[diagnosis.Kind(r.Problems[i].Kind)], state)
		}
		if n.Leader {
			state += ", leader"
		}
		if n.Sequencer {
			state += ", sequencer"
		}
		if n.Detail != "" {
			state += " (" + n.Detail + ")"
		}
		if n.Version != nil { // in no column, or one long detail would widen every line
			state = fmt.Sprintf("%-24s  %s", state, *n.Version)
		}
		if n.Site != "" {
			state = n.Site + "\t" + state
		}
		fmt.Fprintf(table, "  %s\t%s\n", n.Name, state)
	}
	table.Flush()
	return text.String()
}

// summariseSites returns a line for each site, with how many of its nodes are ready, and lead.
func summariseSites(nodes []nodeResult) (text string) {
	sites := map[string]struct{ all, ready, leaders int }{}
	for _, n := range nodes {
		site := sites[n.Site]
		site.all++
		if n.Ready {
			site.ready++
		}
		if n.Leader {
			site.leaders++
		}
		sites[n.Site] = site
	}
	delete(sites, "")
	for _, name := range slices.Sorted(maps.Keys(sites)) {
		site := sites[name]
		text += fmt.Sprintf("site    %s: %d of %d ready, %d leading\n", name, site.ready, site.all, site.leaders)
	}
	return text
}
