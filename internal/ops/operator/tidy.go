package operator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/fence"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// The nodes' folders that lie here follow the roster. Any command compares the two, and mends the difference,
// so it does not matter which command asked for a roster, where that one died, or whether the seats made it by a step.

// tidy does that, and proposes the certifiers that wait for approval. Only a wait for other nodes ends with ctx.
func (o *Operator) tidy(ctx context.Context, s *Survey) error {
	if err := o.awaitOldReplicas(ctx, s); err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx)
	if err := o.arrangeFolders(ctx); err != nil || o.Wanted() == o.Roster {
		return err
	}
	// The proposal comes before the folders, so that a certifier can be approved as soon as it runs.
	if err := o.propose(ctx); err != nil {
		return err
	}
	if err := o.arrangeFolders(ctx); err != nil {
		return err
	}
	for _, a := range o.seats.list {
		if !o.isRunning(a.Replaces) { // one that runs keeps its folder, as the rounds may need it until it is shut out
			if err := o.place(ctx, a.Node); err != nil {
				return err
			}
		}
	}
	return nil
}

// arrangeFolders moves aside those of the nodes that have been shut out, and puts those of new nodes in place.
func (h *Home) arrangeFolders(ctx context.Context) error {
	if err := h.dropDecidedSeats(); err != nil {
		return err
	}
	if err := h.retireLeavers(ctx); err != nil {
		return err
	}
	for _, n := range h.Roster.Servers() {
		if err := h.place(ctx, n); err != nil {
			return err
		}
	}
	return h.clearStage()
}

// retireLeavers leaves alone a node that only another copy of the operator's folder has shut out, as that may be a thief's.
func (h *Home) retireLeavers(ctx context.Context) error {
	own, err := h.Own()
	if err != nil {
		return err
	}
	var asked []roster.Node
	for _, c := range h.Granted() {
		asked = append(asked, c.leavers()...)
	}
	wanted := h.Wanted()
	for _, dir := range nodeFolders(h.Root) {
		if config.Exists(filepath.Join(filepath.Dir(dir), config.MachineFile)) { // that machine's service moves its own folders
			continue
		}
		n, _ := roster.ParseName(filepath.Base(dir))
		if n = ownerOf(dir, n); len(n.Key) != ed25519.PublicKeySize || lists(h.Roster, n) || lists(wanted, n) {
			continue
		}
		// A replica that the seats have replaced by themselves may hang. No command waits for that.
		if has(asked, n) || own.Retires(n.Key) && n.Role.HoldsShard() && !pidfile.Held(config.PathIn(dir, config.PIDFile)) {
			if err := h.retire(ctx, dir, n); err != nil {
				return err
			}
		}
	}
	return nil
}

// place puts n's folder in place, if it is staged, or if n is a certifier that returns to a folder among the retired.
func (h *Home) place(ctx context.Context, n roster.Node) error {
	var returns, replaces bool
	for _, c := range h.Granted() {
		returns = returns || c.Returning != nil && has([]roster.Node{*c.Returning}, n)
		replaces = replaces || c.Replaced != nil && has(c.Joining, n)
	}
	switch {
	case h.IsStaged(n):
		if err := h.install(ctx, h.stagedFolderOf(n), n); err != nil {
			return err
		}
		if !replaces { // that command lists the next steps itself
			h.explainStart(n)
		}
		CrashPoint("installed")
	case returns && config.Exists(h.RetiredFolderOf(n)) && !isFolderOf(h.FolderOf(n), n):
		if err := h.install(ctx, h.RetiredFolderOf(n), n); err != nil {
			return err
		}
		CrashPoint("returned")
	}
	return nil
}

// gossipTime is allowed for a roster to reach a replica that the operator cannot, through the nodes that hear it.
const gossipTime = 5 * time.Second

// awaitOldReplicas holds back the folder of a replica that takes a name at once, and not as a learner, until most of the shard's
// old replicas have the roster. Otherwise it could help to elect a leader while those still followed another, which would go on
// denying spends and rounds. A leader that is cut off stops that after the silence, so the wait ends then at the latest.
func (o *Operator) awaitOldReplicas(ctx context.Context, s *Survey) error {
	longest := gossipTime + fence.Silence(o.Network.RoundLength)
	for began := time.Now(); time.Since(began) < longest; time.Sleep(PollEvery) {
		shard, unaware := o.unawareShard(s)
		if !unaware {
			break
		}
		what := fmt.Sprintf("most of the replicas of shard %d to take the roster, or for %v to pass", shard, longest)
		o.Waiting("waiting for " + what)
		switch next, err := o.Survey(ctx); {
		case ctx.Err() != nil:
			return fmt.Errorf("stopped waiting for %s", what)
		case err == nil:
			s = next
		case !errors.Is(err, ErrUnreachable):
			return err
		}
	}
	return nil
}

// unawareShard returns a shard that has such a folder waiting, and of whose old replicas most may lack the roster.
// A recovery has silenced the old ones, and a rotation cannot wait for a thief's.
func (h *Home) unawareShard(s *Survey) (shard uint16, found bool) {
	for _, c := range h.Granted() {
		if c.Lost != nil || c.SplitsOff() != 0 || c.Evicted != nil || strings.HasPrefix(c.Request, AccompanyRequest) {
			continue
		}
		for _, n := range c.Joining {
			if n.Role != roster.Aggregator || !h.IsStaged(n) || s.Unborn(n.Shard) {
				continue
			}
			replicas := h.Roster.Replicas(n.Shard)
			unaware := slices.DeleteFunc(slices.Clone(replicas), func(n roster.Node) bool { return s.Current[n.Name] })
			if 2*len(unaware) > len(replicas) {
				return n.Shard, true
			}
		}
	}
	return 0, false
}
