package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/recovery/newlog"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// begin takes the first three steps, unless an earlier run has.
func (r *recovery) begin(ctx context.Context, s *operator.Survey, earlier *operator.Change) error {
	r.noteHolder("a node", s.Latest.Header.Round)
	for _, n := range r.survivors() {
		if s.Down[n.Name] {
			r.client.Down = append(r.client.Down, n.Name)
		}
	}
	resumes := r.resumes(earlier)
	if resumes && !r.allHaveWorked(s.Latest.Cut) && !r.mayHaveLostABackup(earlier) {
		r.explainResuming(s)
		return r.hearHolders(ctx) // the certifiers may have gone back since
	}
	if !s.RoundIsKnown() && len(s.Held) > 0 {
		r.Say("some certifiers are held back until they know that they have missed no round, and `keelstone status` says what they wait for: " + strings.Join(s.Held, ", "))
	}
	look, err := r.firstLook(ctx)
	if errors.Is(err, newlog.ErrAlive) && resumes && !r.suspended { // they came back after the last run stopped waiting, and were not lost again
		return nil
	}
	for origin := r.View.Origin(); ; {
		if err == nil {
			err = r.giveUp(ctx, look, origin)
		}
		if err != nil {
			return errors.Join(fmt.Errorf("the network was not changed: %w", err), r.callOff(ctx))
		}
		operator.CrashPoint("suspended")
		err = r.Enact(ctx, r.draft)
		if !errors.Is(err, operator.ErrOvertaken) || r.View.Origin() != origin {
			return err
		}
		look, err = r.look(ctx, r.client.Look) // a step of the seats' own got in first, and has ended the suspension
	}
}

// firstLook is the first step. If every shard is lost, the certifiers' round says which there are.
func (r *recovery) firstLook(ctx context.Context) (*newlog.Outlook, error) {
	for {
		if r.Roster.Archive == "" && len(r.Backups) < len(r.Shards) {
			return nil, errors.New("the network has no archive, so give a backup of each lost shard with --backup")
		}
		if err := r.place(ctx); err != nil {
			return nil, err
		}
		look, err := r.look(ctx, r.client.Look)
		if err != nil || !r.all || len(look.Latest.Cut) <= len(r.Shards) {
			return look, err
		}
		r.Shards = slices.Sorted(slices.Values(shardsIn(look.Latest.Cut)))
		r.data.Shards = r.Shards
	}
}

// giveUp takes the second step, stores the roster of the third, and has the shards suspended. The second may
// take minutes, in which the old replicas may come back. So it starts again if they have added leaves.
func (r *recovery) giveUp(ctx context.Context, look *newlog.Outlook, origin proof.Hash) error {
	for first := true; ; first = false {
		var checked *newlog.Outlook
		var err error
		if checked, look, err = r.suspend(ctx, look, origin); err != nil {
			return err
		}
		// Once they are suspended, only a liar can show a later term at each look.
		sameTerms := slices.EqualFunc(checked.Restarts, look.Restarts, func(was, is roster.Restart) bool { return is.Replaces <= was.Replaces })
		if r.sameLeaves(checked, look) && (sameTerms || !first) {
			return r.storeReached(look.Latest.Header.Round)
		}
	}
}

// suspend is one try of giveUp. It returns the look whose leaves it has checked, and the last. If the seats take a
// step meanwhile, as for a repair, it plans again on their roster. Any other change is another operator's, and ends it.
func (r *recovery) suspend(ctx context.Context, look *newlog.Outlook, origin proof.Hash) (checked, last *newlog.Outlook, err error) {
	for {
		if checked == nil || len(r.Backups) > 0 { // a draft takes the backups' copies with it
			if checked, err = r.addBackups(ctx, look); err == nil {
				err = r.prepare(ctx, checked)
			}
			if err != nil {
				return nil, nil, err
			}
		}
		if r.draft, err = r.plan(ctx, checked.Restarts); err != nil {
			return nil, nil, err
		}
		operator.CrashPoint("prepared")
		if err := r.Commit(r.draft); err != nil {
			return nil, nil, err
		}
		operator.CrashPoint("committed")
		if last, err = r.look(ctx, r.client.LastLook); !errors.Is(err, newlog.ErrRosterChanged) {
			return checked, last, err
		}
		if err := r.followSteps(ctx, origin); err != nil {
			return nil, nil, err
		}
	}
}

// followSteps drops the draft, and takes the seats' newest roster.
func (r *recovery) followSteps(ctx context.Context, origin proof.Hash) error {
	err := r.Abandon()
	if err == nil {
		_, err = r.Settle(ctx)
	}
	if err == nil && r.View.Origin() != origin {
		return operator.ErrOvertaken
	}
	return err
}

// sameLeaves reports whether a later look needs no leaves of the lost shards that an earlier one did not.
func (r *recovery) sameLeaves(earlier, later *newlog.Outlook) bool {
	grew := func(shard uint16) bool {
		span, _ := earlier.Latest.Cut.Of(shard)
		return !later.Latest.AddsNothing(earlier.Latest.Block, span.First, span.Last)
	}
	newlyBinding := func(b chain.Block) bool { return later.Binding[b.Header.Hash()] && !earlier.Binding[b.Header.Hash()] }
	return !slices.ContainsFunc(r.Shards, grew) && !slices.ContainsFunc(later.Locked, newlyBinding)
}

// callOff ends a recovery that has published nothing, and lets any suspended shards go on.
func (r *recovery) callOff(ctx context.Context) error {
	err := r.Abandon()
	if err == nil && r.suspended {
		err = r.LiftSuspension(ctx)
	}
	if err != nil {
		return fmt.Errorf("the shards may stay suspended until this command is run again: %w", err)
	}
	return nil
}

// allHaveWorked reports whether a cut has entries of each lost shard's log since its last restart.
func (r *recovery) allHaveWorked(cut proof.Cut) bool {
	for _, shard := range r.Shards {
		last, _ := r.Roster.RestartOf(shard)
		span, _ := cut.Of(shard)
		if span.Index <= last.At.Index {
			return false
		}
	}
	return true
}

// place chooses the new replicas' machines, if the command names any.
func (r *recovery) place(ctx context.Context) (err error) {
	if r.Hosts == nil {
		return nil
	}
	trial := r.NewDraft(ctx, r.request) // so that a bad layout is refused before any shard is suspended
	if r.placed, err = trial.Place(r.replicas(), r.Hosts); err != nil {
		return err
	}
	for _, n := range r.replicas() {
		if _, err := trial.List(n, nil, r.placed[n.Name]); err != nil {
			return err
		}
	}
	trial.Roster.StrikeOut(r.Roster)
	return r.CheckSites(trial)
}

// look takes a look, and refuses a committee that is behind the archive or any other node.
func (r *recovery) look(ctx context.Context, take func(context.Context, []uint16) (*newlog.Outlook, error)) (*newlog.Outlook, error) {
	if err := r.hearHolders(ctx); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	r.client.Suspending = sync.OnceFunc(func() {
		r.suspended = true
		if err := r.NoteSuspension(); err != nil {
			stop(err)
		}
	})
	look, err := take(ctx, r.Shards)
	if err != nil {
		return nil, err
	}
	r.silent = append(r.silent, look.Silent...)
	if err := r.Judge.Adopt(look.Handovers, look.Latest.Header); err != nil {
		return nil, err
	}
	err = r.explainRefusal(ctx, r.checkForward(look), look)
	r.noteHolder(earlierAnswer, look.Latest.Header.Round)
	return look, err
}

// addBackups unpacks the backups. After a power cut, one may have the certificate of a
// round that the certifiers have only locked. It then shows them that, and returns a new look.
func (r *recovery) addBackups(ctx context.Context, look *newlog.Outlook) (*newlog.Outlook, error) {
	for _, file := range r.Backups {
		if err := r.data.AddBackup(ctx, file); err != nil {
			return nil, err
		}
	}
	ahead := slices.DeleteFunc(r.data.BackedUp(), func(round chain.Round) bool {
		return !slices.ContainsFunc(look.Locked, func(b chain.Block) bool { return b.Header == round.Header })
	})
	if len(ahead) == 0 {
		return look, nil
	}
	r.show(ctx, r.Roster.Certifiers(), ahead...)
	return r.look(ctx, r.client.Look)
}

// prepare is the second step.
func (r *recovery) prepare(ctx context.Context, look *newlog.Outlook) error {
	if err := r.data.Prepare(ctx, look.Latest); err != nil {
		return err
	}
	for _, block := range look.Locked {
		err := r.secure(ctx, block)
		switch {
		case err == nil:
		case look.Binding[block.Header.Hash()]:
			return fmt.Errorf("round %d must be certified first, as no five certifiers answer that have not locked it: %w", block.Header.Round, err)
		default:
			r.Say(fmt.Sprintf("round %d is locked by a few certifiers, and will be passed over: %v", block.Header.Round, err))
		}
	}
	return nil
}

// secure is the newlog.Rebuildable of the lost shards, and of any other that may be lost.
func (r *recovery) secure(ctx context.Context, block chain.Block) error {
	shards := slices.Concat(r.Shards, r.silent)
	slices.Sort(shards)
	return r.data.Secure(ctx, block, slices.Compact(shards))
}

// plan drafts the roster that restarts the lost shards on new replicas. The first of each gets the shard's backup, if it has one.
func (r *recovery) plan(ctx context.Context, restarts []roster.Restart) (*operator.Draft, error) {
	if err := r.storeReached(r.holders[earlierAnswer]); err != nil {
		return nil, err
	}
	data, err := r.data.TakeData()
	if err != nil {
		return nil, err
	}
	d := r.NewDraft(ctx, r.request)
	d.Lost, d.Silent, d.Data = r.replicas(), r.silent, map[string]string{}
	if g := r.givenUp; g != nil {
		d.Roster.Archive, d.Roster.ArchiveSince = g.NewArchive, g.After+1
	}
	for _, s := range restarts {
		d.Roster.SetRestart(s)
		d.Data[roster.AggregatorName(s.Shard, 0)] = data[s.Shard]
	}
	for _, old := range d.Lost {
		host, placed := r.placed[old.Name]
		if !placed {
			host.Name = old.On
		}
		if d.HasJoined(host) && d.Data[old.Name] == "" { // a backup travels in a folder
			n, err := d.List(old, nil, host)
			if err != nil {
				return nil, err
			}
			d.Joining = append(d.Joining, n)
			continue
		}
		n := d.Roster.Rekey(old.Name, d.Provisioner.NewKey(old.Name))
		if old.On != "" || placed && host.Name != old.Machine() {
			if err := locate(d, n, host); err != nil {
				return nil, err
			}
		}
		d.Joining = append(d.Joining, *n)
	}
	return d, nil
}

// locate gives ports to a replica whose folder the command writes. A firewall may close all but a joined machine's own.
func locate(d *operator.Draft, n *roster.Node, host setup.Host) (err error) {
	m, joined := operator.JoinedAs(d.Roster, host.Name)
	switch {
	case !joined:
		return d.Provisioner.Locate(n, host)
	case !d.Provisioner.Spread():
		return d.Provisioner.Locate(n, setup.Host{Site: m.Site})
	}
	n.Address, n.Admin = "", "" // its predecessor's slot may be the machine's only one
	*n, err = d.Roster.Place(*n, roster.Offer{Machine: m.Name, Key: proof.PublicKey(n.Key)})
	n.On = "" // or the machine would write a folder of that name, with no key
	return err
}
