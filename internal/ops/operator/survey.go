package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"

	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// Survey is what the nodes said when they were last shown the roster.
type Survey struct {
	// Current holds the nodes that use the operator's roster, and Ready those that are also ready.
	Current, Ready map[string]bool
	// CaughtUp has those, and the nodes that have caught up but take part in no rounds. A plan goes by
	// this, since its change may be what ends the pause.
	CaughtUp map[string]bool
	Sighting
	// Down says of each node that did not answer whether nothing listens at its address.
	Down map[string]bool

	roster *roster.Roster // that was shown
	// waiting holds the certifiers that run, and wait for approval.
	waiting map[string]bool
	logs    map[string]gossip.LogReach // of the replicas that are current
}

// Survey shows the folder's entry to every node. If one has a later entry that counts, the folder takes that.
func (o *Operator) Survey(ctx context.Context) (*Survey, error) {
	if err := o.checkKey(); err != nil {
		return nil, err
	}
	nodes := o.Roster.Servers()
	var calls sync.WaitGroup
	var waiting map[string]bool
	calls.Go(func() { waiting = o.findRunning(ctx, o.seats.list) })
	replies, errs, seen := o.Canvass(ctx, nodes)
	calls.Wait()
	if ctx.Err() != nil {
		return nil, stoppedWaitingFor(nodes, errs)
	}
	if changed, err := o.CatchUp(replies, seen); err != nil {
		return nil, err
	} else if changed {
		return o.Survey(ctx)
	}
	s := &Survey{
		roster: o.Roster, Sighting: seen, waiting: waiting, logs: map[string]gossip.LogReach{},
		Current: map[string]bool{}, Ready: map[string]bool{}, CaughtUp: map[string]bool{}, Down: map[string]bool{},
	}
	for i, n := range nodes {
		reply := replies[i]
		if reply == nil {
			s.Down[n.Name] = IsDown(errs[i])
			continue
		}
		if bytes.Equal(reply.Chain.Signed, o.SignedRoster) {
			s.Current[n.Name], s.Ready[n.Name] = true, reply.Ready
			s.CaughtUp[n.Name], s.logs[n.Name] = reply.CaughtUp(), reply.Log
		}
	}
	if len(s.Down) == len(nodes) {
		return nil, ErrUnreachable
	}
	o.lastSurvey = s
	return s, nil
}

func (c *Caller) findRunning(ctx context.Context, awaited []awaitedSeat) map[string]bool {
	var nodes []roster.Node
	for _, a := range awaited {
		nodes = append(nodes, a.Node)
	}
	running := map[string]bool{}
	replies, _ := c.Show(ctx, nodes)
	for i, reply := range replies {
		running[nodes[i].Name] = reply != nil
	}
	return running
}

// stoppedWaitingFor names the nodes whose calls were cut short, if they are few.
func stoppedWaitingFor(nodes []roster.Node, errs []error) error {
	var silent []string
	for i, err := range errs {
		if err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
			silent = append(silent, nodes[i].Name)
		}
	}
	if len(silent) == 0 || 2*len(silent) > len(nodes) {
		silent = []string{"the nodes"}
	}
	return fmt.Errorf("stopped waiting for %s to answer", strings.Join(silent, ", "))
}

// Missing names the nodes of r that did not take it.
func (s *Survey) Missing(r *roster.Roster) []string {
	missing := []string{}
	for _, n := range r.Servers() {
		if !s.Current[n.Name] {
			missing = append(missing, n.Name)
		}
	}
	return missing
}

func (s *Survey) answered(name string) bool {
	_, silent := s.Down[name]
	return !silent
}

// runs reports whether a new node answered, which may be a certifier that waits for approval.
func (s *Survey) runs(n roster.Node) bool {
	now, listed := entryOf(s.roster, n)
	return listed && s.answered(now.Name) || s.waiting[n.Name]
}

// Works reports whether a new node needs nothing more. A learner needs its place. Whether a checker gets work is for its seat to decide.
func (s *Survey) Works(n roster.Node) bool {
	n, listed := entryOf(s.roster, n)
	return listed && n.Role != roster.Learner && (s.Ready[n.Name] || n.Role == roster.Checker && s.Current[n.Name])
}

// CountReady counts the ready nodes in a group, leaving one out.
func (s *Survey) CountReady(group []roster.Node, without string) int {
	return countIn(s.Ready, group, without)
}

// CountCaughtUp is CountReady for those that have caught up.
func (s *Survey) CountCaughtUp(group []roster.Node, without string) int {
	return countIn(s.CaughtUp, group, without)
}

func countIn(set map[string]bool, group []roster.Node, without string) (count int) {
	for _, n := range group {
		if n.Name != without && set[n.Name] {
			count++
		}
	}
	return count
}

// ReadyOrDown reports whether every node of a group is one or the other.
func (s *Survey) ReadyOrDown(group []roster.Node) bool {
	return !slices.ContainsFunc(group, func(n roster.Node) bool { return !s.Ready[n.Name] && !s.Down[n.Name] })
}

// IsDown reports whether a call found nothing listening, as opposed to a node that refused it.
func IsDown(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	return ok && failure.Op == "dial"
}
