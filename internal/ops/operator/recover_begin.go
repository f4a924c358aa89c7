package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/rescue"
	"keelstone.example/keelstone/internal/ops/restart"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// begin takes the first three steps, unless an earlier run has.
func (r *recovery) begin(ctx context.Context, s *Survey, pending *Change) error {
	resumes := r.resumes(pending)
	if resumes && !r.allHaveWorked(s.Latest.Cut) {
		return nil
	}
	if r.Roster.Archive == "" && len(r.Backups) < len(r.Shards) {
		return errors.New("the network has no archive, so give a backup of each lost shard with --backup")
	}
	if err := r.place(); err != nil {
		return err
	}
	look, err := r.look(ctx)
	if errors.Is(err, restart.ErrAlive) && resumes { // they came back after the last run stopped waiting, and were not lost again
		return nil
	}
	if err != nil {
		return err
	}
	look, err = r.prepare(ctx, look)
	if err != nil {
		return fmt.Errorf("the network was not changed: %w", err)
	}
	d, err := r.plan(look.Restarts)
	if err != nil {
		return err
	}
	crashPoint("prepared")
	if err := r.commit(d); err != nil {
		return err
	}
	_, err = r.Resume(ctx)
	return err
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
func (r *recovery) place() (err error) {
	if r.Hosts == nil {
		return nil
	}
	staying := slices.DeleteFunc(r.Roster.Servers(), func(n roster.Node) bool { return n.Role == roster.Aggregator && slices.Contains(r.Shards, n.Shard) })
	r.placed, err = setup.Place(r.replicas(), staying, r.Hosts)
	return err
}

// look is the first step.
func (r *recovery) look(ctx context.Context) (*restart.Outlook, error) {
	archived, err := r.rescue.NewestArchived(ctx)
	if err != nil {
		return nil, err
	}
	look, err := r.client.Look(ctx, r.Shards)
	if err != nil {
		return nil, err
	}
	r.silent = append(r.silent, look.Silent...)
	return look, errors.Join(r.judge.Adopt(look.Handovers, look.Latest.Header), rescue.CheckForward(archived, look.Latest, look.Locked))
}

// prepare is the second step. It may take minutes, in which the old replicas may
// come back. So it ends with another look, which it returns, and starts again if they have added leaves.
func (r *recovery) prepare(ctx context.Context, look *restart.Outlook) (*restart.Outlook, error) {
	for _, file := range r.Backups {
		if err := r.rescue.AddBackup(ctx, file); err != nil {
			return nil, err
		}
	}
	for {
		if err := r.rescue.Prepare(ctx, look.Latest); err != nil {
			return nil, err
		}
		for _, block := range look.Locked {
			if err := r.secure(ctx, block); err != nil {
				r.Say(fmt.Sprintf("round %d is locked, and can be passed over only if at most two certifiers have locked it: %v", block.Header.Round, err))
			}
		}
		checked := look.Latest
		var err error
		look, err = r.look(ctx)
		if err != nil {
			return nil, err
		}
		grew := func(shard uint16) bool {
			span, _ := checked.Cut.Of(shard)
			return !look.Latest.AddsNothing(checked.Block, span.First, span.Last)
		}
		if !slices.ContainsFunc(r.Shards, grew) {
			return look, nil
		}
	}
}

// secure is the restart.Rebuildable of the lost shards, and of any other that may be lost.
func (r *recovery) secure(ctx context.Context, block chain.Block) error {
	shards := slices.Concat(r.Shards, r.silent)
	slices.Sort(shards)
	return r.rescue.Secure(ctx, block, slices.Compact(shards))
}

// plan drafts the roster that restarts the lost shards on new replicas. The first of each gets the shard's backup, if it has one.
func (r *recovery) plan(restarts []roster.Restart) (*draft, error) {
	data, err := r.rescue.TakeData()
	if err != nil {
		return nil, err
	}
	d := r.newDraft(r.request)
	d.Lost, d.Silent, d.data = r.replicas(), r.silent, map[string]string{}
	for _, s := range restarts {
		d.roster.SetRestart(s)
		d.data[roster.AggregatorName(s.Shard, 0)] = data[s.Shard]
	}
	for _, old := range d.Lost {
		n := d.roster.Rekey(old.Name, d.site.NewKey(old.Name))
		if host := cmp.Or(r.placed[old.Name].Name, setup.HostOf(old)); host != setup.HostOf(old) {
			if err := d.site.Locate(n, host); err != nil {
				return nil, err
			}
		}
		d.Joining = append(d.Joining, *n)
	}
	return d, nil
}
