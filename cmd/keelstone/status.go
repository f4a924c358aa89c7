package main

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

func init() { register(groupUse, newStatusCommand) }

type statusResult struct {
	Round  uint64       `json:"round"`
	Root   proof.Hash   `json:"root"`
	Leaves uint64       `json:"leaves"`
	Epoch  uint32       `json:"epoch"`
	Time   time.Time    `json:"time"`
	Paused bool         `json:"paused"`
	Nodes  []nodeResult `json:"nodes"`
}

type nodeResult struct {
	Name   string `json:"name"`
	Up     bool   `json:"up"`
	Ready  bool   `json:"ready"`
	Leader bool   `json:"leader"`
	Round  uint64 `json:"round"`
	Detail string `json:"detail,omitzero"`
}

func newStatusCommand() *cobra.Command {
	var f networkFlags
	cmd := &cobra.Command{
		Use:   "status --network F",
		Short: "Show the newest certified round and each node's health",
		Long: `Shows the newest certified round, which is verified, and each node's health, which
is a gateway's word. It answers even while rounds are paused.`,
		Example: `  keelstone status --network net/network.json`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, c, err := f.connect()
			if err != nil {
				return err
			}
			defer c.Close()
			status, err := c.Status(cmd.Context())
			if err != nil {
				return err
			}
			result := newStatusResult(status)
			return emit(cmd, result, result.String())
		},
	}
	f.add(cmd)
	return cmd
}

func newStatusResult(s client.Status) statusResult {
	h := s.Checkpoint.Header
	result := statusResult{h.Round, h.Root, h.Leaves, h.Epoch, time.UnixMilli(h.Time).UTC(), s.Paused, []nodeResult{}}
	for _, n := range s.Nodes {
		result.Nodes = append(result.Nodes, nodeResult{n.Name, n.Up, n.Ready, n.Leader, n.Round, n.Detail})
	}
	return result
}

func (r statusResult) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "round   %d, closed %v ago", r.Round, time.Since(r.Time).Round(100*time.Millisecond))
	if r.Paused {
		text.WriteString("; ROUNDS ARE PAUSED")
	}
	fmt.Fprintf(&text, "\nroot    %s\nleaves  %s\n", r.Root, count(r.Leaves))
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, n := range r.Nodes {
		state := "down"
		if n.Ready {
			state = "ready"
		} else if n.Up {
			state = "up, not ready"
		}
		if n.Leader {
			state += ", leader"
		}
		if n.Detail != "" {
			state += " (" + n.Detail + ")"
		}
		fmt.Fprintf(table, "  %s\t%s\n", n.Name, state)
	}
	table.Flush()
	return text.String()
}
