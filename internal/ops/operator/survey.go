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
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// Survey is what the nodes said when they were last shown the roster.
type Survey struct {
	// Current holds the nodes that use the operator's roster, and Ready those that are also ready.
	Current, Ready map[string]bool
	// CaughtUp has those, and the nodes that have caught up but take part in no rounds. A plan goes by
	// this, since its change may be what ends the pause.
	CaughtUp map[string]bool
	// Consenting counts the certifiers that have approved that roster's committee.
	Consenting int
	// sitting counts the certifiers in office that answered. Nodes take a roster only if five do.
	sitting int
	version uint64 // of the roster that was shown
	Sighting
	// Down says of each node that did not answer whether nothing listens at its address.
	Down map[string]bool
	logs map[string]gossip.LogReach // of the replicas that are current
}

// Survey shows the roster to every node, which publishes it. If a node has a
// newer one, as when this folder was restored from a backup, that is adopted.
func (o *Operator) Survey(ctx context.Context) (*Survey, error) {
	if err := o.checkKey(); err != nil {
		return nil, err
	}
	nodes := o.Roster.Servers()
	replies, errs, seen := o.Canvass(ctx, nodes)
	if ctx.Err() != nil {
		return nil, stoppedWaitingFor(nodes, errs)
	}
	s := &Survey{
		version: o.Roster.Version, Sighting: seen, logs: map[string]gossip.LogReach{},
		Current: map[string]bool{}, Ready: map[string]bool{}, CaughtUp: map[string]bool{}, Down: map[string]bool{},
	}
	answered := false
	for i, reply := range replies {
		if reply == nil {
			s.Down[nodes[i].Name] = IsDown(errs[i])
			continue
		}
		answered = true
		if n := nodes[i]; n.Role == roster.Certifier && o.Committee()[n.Index] == proof.PublicKey(n.Key) {
			s.sitting++
		}
		if bytes.Equal(reply.Roster, o.SignedRoster) {
			s.Current[nodes[i].Name], s.Ready[nodes[i].Name] = true, reply.Ready
			s.CaughtUp[nodes[i].Name], s.logs[nodes[i].Name] = reply.CaughtUp(), reply.Log
			if reply.Consents {
				s.Consenting++
			}
		} else if theirs, err := o.OpenRoster(reply.Roster); err == nil && theirs.Version >= o.Roster.Version {
			if err := o.catchUp(nodes[i].Name, theirs, reply.Roster, seen); err != nil {
				return nil, err
			}
			return o.Survey(ctx)
		}
	}
	if !answered {
		return nil, ErrUnreachable
	}
	o.lastSurvey = s
	return s, nil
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

// Show shows the roster to nodes, all at once. Each has a reply or an error.
func (o *Operator) Show(ctx context.Context, nodes []roster.Node) ([]*gossip.Reply, []error) {
	replies, errs := make([]*gossip.Reply, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, n := range nodes {
		calls.Go(func() { replies[i], errs[i] = gossip.Call(ctx, o.transport, n, o.SignedRoster) })
	}
	calls.Wait()
	return replies, errs
}

func (o *Operator) catchUp(from string, theirs *roster.Roster, signed []byte, seen Sighting) error {
	if err := o.Roster.CheckSuccessor(theirs); err != nil {
		return fmt.Errorf("%s holds a roster that was signed from another copy of %s: use only that copy, or if it is not yours, run `keelstone operator rotate` (%w)", from, o.Dir, err)
	}
	o.Say(fmt.Sprintf("took roster version %d from %s; if you did not make it, run `keelstone operator rotate`", theirs.Version, from))
	if err := errors.Join(setup.StartOwn(o.Folder), o.NoteLeftByAnotherCopy(theirs.Archive, seen)); err != nil {
		return err
	}
	return o.Adopt(theirs, signed)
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

// Works reports whether a new node needs nothing more. Whether a checker gets work is for its seat to decide.
func (s *Survey) Works(n roster.Node) bool {
	return s.Ready[n.Name] || n.Role == roster.Checker && s.Current[n.Name]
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
