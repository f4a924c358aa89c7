package rotation

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/proof"
)

const (
	// startPatience is how long `keelstone up` may take to start the nodes that a thief retired.
	startPatience = 20 * time.Second
	// laggardPatience is how long the last two certifiers, which may be liars, can hold a rotation up.
	laggardPatience = 5 * time.Second
)

// orForce ends a line that waits for nodes to take the new key.
const orForce = " (--force does without any that will not take it)"

// findings are what the old key has made of the network.
type findings struct {
	// own has the nodes that are the operator's, whatever any roster says.
	own *roster.Roster
	// rosters has every roster that a node holds, newest first, and then the operator's.
	// Of one that a former key signed, it has only what three certifiers bear out.
	rosters []*roster.Roster
	// certifiers has the same for each certifier that answered.
	certifiers testimony
	// claimed has the nodes' rosters whole. Their keys are kept as former ones, which can do nothing.
	claimed []*roster.Roster
	// latest is the newest certified round that any of them knows, and bearers the
	// certifiers that bear it out. One that waits at its start counts, as a thief's roster may hold it there.
	latest  chain.Block
	bearers int
	seen    operator.Sighting
	// genesis has the shards that no split made.
	genesis proof.Cut
	// answered and down are by name. A node that is neither still obeys the old key, or is stuck.
	answered, down map[string]bool
}

// gather waits until the operator's nodes obey the new key, so that their rosters can
// change no more. It does without one that is down.
func gather(ctx context.Context, o *operator.Operator, how Options) (*findings, error) {
	own, err := o.Own()
	if err != nil {
		return nil, err
	}
	p := patience{force: how.Force}
	for began := time.Now(); ; time.Sleep(operator.PollEvery) {
		f := ask(ctx, o, own)
		if calledOff, err := settle(ctx, o, f); err != nil {
			return nil, err
		} else if calledOff {
			return gather(ctx, o, how)
		}
		if keepKnown(ctx, o, f, how.Keep) {
			continue // those must be asked too
		}
		awaited := p.awaited(f, time.Since(began))
		switch {
		case awaited == "":
			return f, nil
		case ctx.Err() != nil:
			return nil, fmt.Errorf("stopped waiting for %s", awaited)
		case !o.Spread() && len(f.answered) == 0 && time.Since(began) > startPatience:
			return nil, operator.ErrUnreachable
		}
		o.Waiting("waiting for " + awaited)
	}
}

// settle calls off an interrupted change that the certifiers have not taken. The nodes
// that it would shut out may be needed by now, and under the old key none may have been able to say.
func settle(ctx context.Context, o *operator.Operator, f *findings) (calledOff bool, err error) {
	c, err := o.Unsettled()
	if c == nil || len(f.certifiers) < proof.Quorum {
		return false, err
	}
	unswitched := c.Switches() && !f.certifiers.agree(func(held *roster.Roster) bool { return reflect.DeepEqual(held.Release, o.Roster.Release) })
	if !unswitched && !slices.ContainsFunc(c.ShutOut(), f.inForce) {
		return false, nil
	}
	if err := o.CallOffUnsettled(c); err != nil {
		return false, err
	}
	return true, handOut(ctx, o)
}

// patience times the waits of gather.
type patience struct {
	force bool
	// giveUp is when the wait for stopped nodes ends. It is set once nothing else is
	// awaited, since the operator starts those only after copying the new key to every machine.
	giveUp time.Duration
}

func (p *patience) awaited(f *findings, elapsed time.Duration) string {
	excused := func(deaf roster.Node) bool { return elapsed > laggardPatience && (p.force || deaf.Seat() >= 0) }
	if p.giveUp == 0 && f.awaited(false, excused) == "" {
		p.giveUp = elapsed + startPatience
	}
	return f.awaited(elapsed <= p.giveUp, excused)
}

func ask(ctx context.Context, o *operator.Operator, own *roster.Roster) *findings {
	f := &findings{own: own, genesis: o.Genesis.Cut, answered: map[string]bool{}, down: map[string]bool{}}
	nodes := own.Servers()
	replies, errs, seen := o.Canvass(ctx, nodes)
	f.latest, f.bearers, f.seen = seen.Latest, len(seen.Running)+len(seen.Held), seen
	var answers []heldRoster
	for i, n := range nodes {
		f.down[n.Name] = operator.IsDown(errs[i]) && ctx.Err() == nil
		if replies[i] == nil {
			continue
		}
		if held, age, err := o.OpenAnyRoster(replies[i].Roster); err == nil {
			f.answered[n.Name], answers = true, append(answers, heldRoster{held, n, age > 0})
		}
	}
	f.weigh(answers)
	f.rosters = append(f.rosters, o.Roster)
	return f
}

// heldRoster is one node's answer.
type heldRoster struct {
	*roster.Roster
	holder    roster.Node
	formerKey bool // signed it
}

// weigh takes of each answer what can be believed.
func (f *findings) weigh(answers []heldRoster) {
	var said testimony
	for _, a := range answers {
		if a.holder.Role == roster.Certifier {
			said = append(said, a.Roster)
		}
	}
	for _, a := range answers {
		held := a.Roster
		if a.formerKey {
			held = said.corroborated(held, f.own)
			held.Splits = said.splitsOf(a)
		}
		f.rosters, f.claimed = append(f.rosters, held), append(f.claimed, a.Roster)
		if a.holder.Role == roster.Certifier {
			f.certifiers = append(f.certifiers, held)
		}
	}
	slices.SortStableFunc(f.rosters, func(a, b *roster.Roster) int { return cmp.Compare(b.Version, a.Version) })
}

// keepKnown adds to f.own the changes that are known to be the operator's, though
// this copy of the folder did not make them. It reports whether there were any.
func keepKnown(ctx context.Context, o *operator.Operator, f *findings, keep []string) (added bool) {
	if slices.Contains(keep, KeepArchive) {
		f.own.Archive = f.rosters[0].Archive
	}
	local, committee := o.LocalNodes(), o.Committee()
	for _, held := range f.rosters {
		for _, n := range held.Nodes {
			mine, _ := f.own.Node(n.Name)
			if !f.isStranger(n) || mine.HasForgotten(n) {
				continue
			}
			var known bool
			switch {
			case slices.Contains(keep, n.Name):
				known = f.inForce(n)
			case n.Removed():
				known = mine.Key != nil && config.Exists(o.RetiredFolderOf(mine))
			case mine.Key.Equal(n.Key): // a certifier's move
				known = hasFolder(local, n) || f.inForce(n) && isAdmitted(ctx, o, n)
			case n.Role == roster.Certifier && committee[n.Index] == proof.PublicKey(n.Key):
				known = f.inForce(n) // five certifiers approved it
			default:
				known = hasFolder(local, n)
			}
			if !known {
				continue
			}
			claim(f.own, n, held)
			added = true
		}
	}
	return added
}

// isAdmitted reports whether a moved certifier votes, which it does only once five others have approved. Its own key says so.
func isAdmitted(ctx context.Context, o *operator.Operator, moved roster.Node) bool {
	replies, _ := o.Show(ctx, []roster.Node{moved})
	return replies[0] != nil && replies[0].CaughtUp()
}

// isStranger reports whether an entry has a key or an instance, or lacks a key, that the operator knows nothing of.
func (f *findings) isStranger(n roster.Node) bool {
	mine, listed := f.own.Node(n.Name)
	if n.Removed() {
		return listed && !mine.Removed()
	}
	return n.Role != roster.Operator && !mine.Had(n.Key) || mine.Key.Equal(n.Key) && n.Instance > mine.Instance
}

// inForce reports whether n can have had any effect.
func (f *findings) inForce(n roster.Node) bool {
	return f.certifiers.agree(func(held *roster.Roster) bool { return held.ListsInstance(n.Name, n.Key, n.Instance) })
}

// usurper returns the stranger's entry that is in force under a name.
func (f *findings) usurper(name string) (roster.Node, bool) {
	for _, held := range f.certifiers {
		if n, ok := held.Node(name); ok && f.isStranger(n) && f.inForce(n) {
			return n, true
		}
	}
	return roster.Node{}, false
}

// isOusted reports whether a roster that is in force has no place for one of the operator's nodes,
// which has then stopped. A thief can drop a gateway or a checker with no entry to show for it.
func (f *findings) isOusted(n roster.Node) bool {
	return f.certifiers.agree(func(held *roster.Roster) bool { return !held.ListsInstance(n.Name, n.Key, n.Instance) })
}

// doubtfulRestarts lists the shards whose restart, by another copy of the keys, may be certified in a round that no node has shown.
func (f *findings) doubtfulRestarts() (shards []uint16) {
	if f.seen.RoundIsKnown() {
		return nil
	}
	for _, held := range f.certifiers {
		for _, s := range held.Restarts {
			if mine, _ := f.own.RestartOf(s.Shard); s.Awaits(f.latest.Cut) && s.At.Term > mine.At.Term {
				shards = append(shards, s.Shard)
			}
		}
	}
	return shards
}

// awaited says what the new key's first roster must wait for, if anything. excused
// picks the nodes that it can do without, though they run and still obey the old key. Those that a stranger
// has stopped are awaited while it is patient. Their folders may be lost, and no stranger goes that is needed.
func (f *findings) awaited(patient bool, excused func(roster.Node) bool) string {
	var deaf, ousted []string
	for _, n := range f.own.Servers() {
		switch {
		case f.answered[n.Name]:
		case !f.down[n.Name] && excused(n):
		case !f.down[n.Name]:
			deaf = append(deaf, n.Name)
		case patient && f.isOusted(n):
			ousted = append(ousted, n.Name)
		}
	}
	doubtful := slices.DeleteFunc(f.doubtfulRestarts(), func(shard uint16) bool { return excused(roster.NewNode(roster.Aggregator, shard, 0)) })
	switch {
	case len(deaf) > 0:
		return fmt.Sprintf("%s to be given %s", strings.Join(deaf, ", "), config.TrustFile) + orForce
	case len(f.certifiers) < proof.Quorum:
		return fmt.Sprintf("five certifiers to run with %s", config.TrustFile)
	case f.bearers < proof.Quorum:
		return "five certifiers to give their newest round"
	case len(doubtful) > 0:
		return fmt.Sprintf("five certifiers to start, and so say whether another copy of the keys recovered shard %d "+
			"(--keep its replicas if that was you, or else --force takes it that it did not)", doubtful[0])
	case len(ousted) > 0:
		return fmt.Sprintf("%s, which another copy of the keys moved or removed, to start in the old folder with %s (or --keep, if that was you)",
			strings.Join(ousted, ", "), config.TrustFile)
	}
	return ""
}
