package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/rescue"
	"keelstone.example/keelstone/internal/ops/restart"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// recoveryDir holds what a recovery has that may exist nowhere else: certificates
// and rescued spends. It is apart from the pending change, which another may replace.
const recoveryDir = "recovery"

// Loss says what to recover, and with what.
type Loss struct {
	Shards []uint16 // nil for all
	// Hosts are the machines for the new replicas. If nil, each takes its predecessor's address.
	Hosts []setup.Host
	// Backups are files, each of a different shard.
	Backups []string
}

// Recovered is a finished recovery.
type Recovered struct {
	Shards   []uint16
	Replicas []roster.Node
	Latest   chain.Block
}

// recovery is one run of Recover.
type recovery struct {
	*Operator
	Loss
	request string                // see Change.Request
	placed  map[string]setup.Host // by replica
	rescue  *rescue.Rescue
	client  restart.Client
	// silent are other shards that have no leader, and whose leaves may be lost too.
	silent []uint16
	calls  sync.Map // of a *sync.Mutex by node name, since a node takes one call at a time
}

// Recover brings back shards that have lost every replica, and waits until they take spends.
//
//  1. The certifiers say that the shards are silent, and which round is the newest.
//  2. Their leaves are found and checked against it, and the archive is completed.
//  3. One roster gives them new replicas, and asks for a restart of their logs.
//  4. A certified round makes the restart, and the archive is completed up to it.
//  5. The new replicas load themselves from the archive.
//
// Until the third step, the network has not been changed.
func (o *Operator) Recover(ctx context.Context, loss Loss) (Recovered, error) {
	result, err := o.recoverOnce(ctx, loss)
	if err != nil || loss.Shards != nil {
		return result, err
	}
	// The round that ends a split may have been only locked when everything was lost.
	born := slices.DeleteFunc(shardsIn(result.Latest.Cut), func(shard uint16) bool { return slices.Contains(result.Shards, shard) })
	if len(born) == 0 {
		return result, nil
	}
	o.Say(fmt.Sprintf("a split has ended meanwhile, so shard %d is recovered next", born[0]))
	more, err := o.recoverOnce(ctx, Loss{Shards: born, Hosts: loss.Hosts})
	return Recovered{slices.Concat(result.Shards, more.Shards), slices.Concat(result.Replicas, more.Replicas), more.Latest}, err
}

func (o *Operator) recoverOnce(ctx context.Context, loss Loss) (result Recovered, err error) {
	if loss.Hosts != nil {
		if err := o.checkHosts(true, "--hosts"); err != nil {
			return result, err
		}
	}
	r := &recovery{Operator: o, Loss: loss, request: fmt.Sprint("recover ", loss)}
	pending, err := o.Resume(ctx)
	if err != nil {
		return result, err
	}
	survey, err := o.Survey(ctx)
	if err != nil {
		return result, err
	}
	if err := r.open(ctx, survey, pending); err != nil {
		return result, err
	}
	defer func() {
		err = errors.Join(err, r.rescue.Close())
		_ = os.Remove(o.Path(recoveryDir)) // which fails unless it is empty
	}()

	if err := r.begin(ctx, survey, pending); err != nil {
		return result, err
	}
	if err := r.enact(ctx); err != nil {
		return result, err
	}
	err = o.await(ctx, "the new replicas to start, and to load their leaves", func(s *Survey) bool {
		result.Latest = s.Latest
		return !slices.ContainsFunc(r.Shards, func(shard uint16) bool {
			replicas := o.Roster.Replicas(shard)
			return 2*s.countReady(replicas, "") <= len(replicas)
		})
	})
	if err != nil {
		return result, err
	}
	result.Shards, result.Replicas = r.Shards, r.replicas()
	return result, os.RemoveAll(r.journal())
}

func (r *recovery) open(ctx context.Context, s *Survey, pending *Change) error {
	if r.Shards == nil {
		r.silent = r.Roster.Shards()
	}
	switch {
	case r.resumes(pending):
		r.Shards, r.silent = nil, pending.Silent
		for _, n := range pending.Lost {
			r.Shards = append(r.Shards, n.Shard)
		}
	case r.Shards == nil:
		r.Shards = shardsIn(s.Latest.Cut)
	}
	r.Shards = slices.Compact(slices.Sorted(slices.Values(r.Shards)))
	for _, shard := range r.Shards {
		if len(r.Roster.Replicas(shard)) == 0 {
			return fmt.Errorf("there is no shard %d", shard)
		}
	}
	a, err := r.openArchive(ctx)
	if err != nil && r.Backups == nil {
		return err
	}
	if err != nil {
		r.Say(fmt.Sprintf("going on with backups alone: %v", err))
	}
	current := func() *roster.Roster { return r.Roster }
	r.client = restart.Client{Network: r.Network, Genesis: r.Genesis, Key: r.key, Roster: current, Consult: r.consult, Waiting: r.Waiting}
	r.rescue = rescue.New(rescue.Config{
		Network: r.Network, Genesis: r.Genesis, Roster: current, Verifier: r.verifier, Archive: a, Consult: r.consult,
		Shards: r.Shards, Dir: r.Path(recoveryDir), Say: r.Say, Waiting: r.Waiting,
	})
	return os.MkdirAll(r.Path(recoveryDir), 0o700)
}

func shardsIn(cut proof.Cut) (shards []uint16) {
	for _, span := range cut {
		shards = append(shards, span.Shard)
	}
	return shards
}

// openArchive returns nil if the network has none.
func (r *recovery) openArchive(ctx context.Context) (a *archive.Archive, err error) {
	if r.Roster.Archive == "" {
		return nil, nil
	}
	b, err := bucket.Open(r.Roster.Archive)
	if err == nil {
		a, err = archive.Open(ctx, b, r.Network.ID)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read the archive at %s: %w", r.Roster.Archive, err)
	}
	return a, nil
}

func (r *recovery) consult(ctx context.Context, to roster.Node, m any) ([]any, error) {
	turn, _ := r.calls.LoadOrStore(to.Name, new(sync.Mutex))
	turn.(*sync.Mutex).Lock()
	defer turn.(*sync.Mutex).Unlock()
	return gossip.Consult(ctx, r.transport, to, m)
}

func (r *recovery) replicas() (replicas []roster.Node) {
	for _, shard := range r.Shards {
		replicas = append(replicas, r.Roster.Replicas(shard)...)
	}
	return replicas
}

// begin takes the first three steps, unless an earlier run has.
func (r *recovery) begin(ctx context.Context, s *Survey, pending *Change) error {
	resumes := r.resumes(pending)
	allHaveWorked := !slices.ContainsFunc(r.Shards, func(shard uint16) bool { return !r.hasWorked(shard, s.Latest.Cut) })
	if resumes && !allHaveWorked {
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
	return look, errors.Join(r.verifier.Learn(look.Handovers...), rescue.CheckForward(archived, look.Latest, look.Locked))
}

// resumes reports whether the pending change is this same command's, and its replicas
// can still serve. Any other command starts over, with newer keys and a later restart.
func (r *recovery) resumes(pending *Change) bool {
	if pending == nil || pending.Request != r.request {
		return false
	}
	hasFolder := func(n roster.Node) bool { return config.Exists(filepath.Join(r.FolderOf(n), config.KeyFile)) }
	return r.Spread() || slices.ContainsFunc(pending.Joining, hasFolder)
}

// hasWorked reports whether a cut has entries of a shard's log since its last restart.
func (r *recovery) hasWorked(shard uint16, cut proof.Cut) bool {
	last, _ := r.Roster.RestartOf(shard)
	span, _ := cut.Of(shard)
	return span.Index > last.At.Index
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

// journal is the folder of the rounds that the command has had certified.
func (r *recovery) journal() string { return filepath.Join(r.Path(recoveryDir), "restart") }

// enact is the fourth step.
func (r *recovery) enact(ctx context.Context) error {
	if err := os.MkdirAll(r.journal(), 0o700); err != nil {
		return err
	}
	if err := errors.Join(config.SyncDir(r.Path(recoveryDir)), config.SyncDir(r.Dir)); err != nil {
		return err
	}
	rounds, err := r.client.Enact(ctx, disk.OS(r.journal()), func(block chain.Block) error { return r.secure(ctx, block) })
	if errors.Is(err, restart.ErrSuperseded) {
		return errors.Join(fmt.Errorf("%w: run this command again", err), r.forget())
	}
	if err != nil {
		return fmt.Errorf("%w; the same command carries on", err)
	}
	crashPoint("restarted")
	for _, round := range rounds {
		if err := round.Verify(r.verifier); err != nil { // for the sake of any handover
			return err
		}
	}
	if err := r.rescue.Complete(ctx, rounds); err != nil {
		return err
	}
	r.Say(fmt.Sprintf("the restart is certified, as of round %d", rounds[len(rounds)-1].Header.Round))
	crashPoint("archived")
	return r.rescue.Forget()
}
