package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/gossip"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/recovery/lostdata"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/store/bucket"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// ErrUnarchived ends a plan's complaint that the change would leave a gap in the archive.
var ErrUnarchived = errors.New("let the archive catch up first, or give those spends up with `keelstone archive stop`")

// CheckKeptCopies refuses to replace a certifier while the archive lacks rounds from before the last
// replacement. Three honest seats keep what it lacks, and a newcomer starts with nothing. So one
// may go at any time, as when its key is stolen, but a few in turn could take every copy with them.
func (o *Operator) CheckKeptCopies(ctx context.Context, s *Survey) error {
	handovers := o.Verifier.Handovers()
	if o.Roster.Archive == "" || len(handovers) == 0 {
		return nil
	}
	last := handovers[len(handovers)-1].Header
	for _, span := range o.cutOf(ctx, s, last) {
		if err := o.CheckArchived(ctx, s, span, last.Round); err != nil {
			return fmt.Errorf("a certifier was last replaced in round %d, and each replacement loses a copy of what the archive lacks, but %w", last.Round, err)
		}
	}
	return nil
}

// CheckArchived fails with ErrUnarchived unless the archive has a shard's part of a round, which ends at span.
func (o *Operator) CheckArchived(ctx context.Context, s *Survey, span proof.ShardCut, round uint64) error {
	replicas := o.Roster.Replicas(span.Shard)
	// Only a candidate's word covers the rounds too.
	witnesses := slices.DeleteFunc(o.Roster.Candidates(), func(n roster.Node) bool { return n.Shard != span.Shard || !s.Ready[n.Name] })
	if len(witnesses) == 0 {
		witnesses = replicas
	}
	switch {
	case s.archivedUpTo(witnesses, span.Index):
		return nil
	case s.CountCaughtUp(replicas, "") > 0:
		return fmt.Errorf("no replica of shard %d says that the archive has reached round %d: %w", span.Shard, round, ErrUnarchived)
	}
	if err := o.findArchived(ctx, span.Shard, round); err != nil {
		return fmt.Errorf("shard %d is down, and the archive is not seen to have its part of round %d (%w). Start the shard or recover it, and %w",
			span.Shard, round, err, ErrUnarchived)
	}
	return nil
}

// findArchived reads the archive in the place of a shard's replicas.
func (o *Operator) findArchived(ctx context.Context, shard uint16, round uint64) error {
	if o.readBack[shard] >= round { // a command asks again while it waits for other shards
		return nil
	}
	opening, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	a, err := o.OpenArchive(opening, o.Roster.Archive)
	if err != nil {
		return err
	}
	err = lostdata.New(lostdata.Config{
		Network: o.Network, Genesis: o.Genesis, Roster: func() *roster.Roster { return o.Roster }, Verifier: o.Verifier,
		Archive: a, Consult: o.Consult, Shards: []uint16{shard}, Dir: o.Path(RecoveryDir), Say: o.Say, Waiting: o.Waiting,
	}).CheckArchived(ctx, shard, round)
	_ = sudo.Remove(o.Path(RecoveryDir)) // which fails unless it is empty
	if err == nil {
		o.readBack[shard] = round
	}
	return err
}

// cutOf asks the replicas for a round's cut. If none gives it, the newest will do, since cuts only move forward.
func (o *Operator) cutOf(ctx context.Context, s *Survey, h proof.Header) proof.Cut {
	for _, n := range o.Roster.Aggregators() {
		if !s.CaughtUp[n.Name] {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, 5*time.Second)
		replies, _ := gossip.Consult(asking, o.transport, n, &wire.RoundsRequest{From: h.Round, Count: 1}) // another may answer
		cancel()
		for _, reply := range replies {
			if m, is := reply.(*wire.Rounds); is && len(m.Rounds) > 0 && m.Rounds[0].Header == h && m.Rounds[0].CheckThin() == nil {
				return m.Rounds[0].Cut
			}
		}
	}
	return s.Latest.Cut
}

// archivedUpTo reports whether one of a shard's replicas has read its log back from the archive, up to an index.
func (s *Survey) archivedUpTo(replicas []roster.Node, index uint64) bool {
	return slices.ContainsFunc(replicas, func(n roster.Node) bool { return s.logs[n.Name].Archived >= index })
}

// AloneHasUnarchived reports whether a replica's log may be the only one that reaches back to the
// archive's end. A new replica gets the leaves, but not the old log. One that gives no answer may have it all.
func (s *Survey) AloneHasUnarchived(replicas []roster.Node, name string) bool {
	needed := s.logs[name].First
	for _, n := range replicas {
		needed = max(needed, s.logs[n.Name].Archived+1)
	}
	return !slices.ContainsFunc(replicas, func(n roster.Node) bool {
		first := s.logs[n.Name].First
		return n.Name != name && s.CaughtUp[n.Name] && first != 0 && first <= needed
	})
}

// OpenArchive returns nil if there is no place.
func (h *Home) OpenArchive(ctx context.Context, place string) (a *archive.Archive, err error) {
	if place == "" {
		return nil, nil
	}
	h.Waiting("opening the archive at " + place)
	_, a, err = archive.Opener(bucket.Open).At(ctx, place, h.Network.ID)
	if err != nil {
		return nil, fmt.Errorf("cannot read the archive at %s: %w", place, err)
	}
	return a, nil
}
