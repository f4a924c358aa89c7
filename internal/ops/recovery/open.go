package recovery

import (
	"context"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/recovery/lostdata"
	"keelstone.example/keelstone/internal/ops/recovery/newlog"
	"keelstone.example/keelstone/internal/store/archive"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// chooseShards settles which shards are lost, and which round the network has reached at least.
// A run that resumes another takes that one's word.
func (r *recovery) chooseShards(s *operator.Survey, earlier *operator.Change) error {
	r.all = r.Shards == nil
	if r.all {
		r.silent = r.Roster.Shards()
	}
	switch {
	case r.resumes(earlier):
		r.Shards, r.silent = nil, earlier.Silent
		for _, n := range earlier.Lost {
			r.Shards = append(r.Shards, n.Shard)
		}
	case r.all:
		r.Shards = shardsIn(s.Latest.Cut)
	}
	r.Shards = slices.Compact(slices.Sorted(slices.Values(r.Shards)))
	for _, shard := range r.Shards {
		if len(r.Roster.Replicas(shard)) == 0 {
			return fmt.Errorf("there is no shard %d", shard)
		}
	}
	return r.recallReached()
}

func shardsIn(cut proof.Cut) (shards []uint16) {
	for _, span := range cut {
		shards = append(shards, span.Shard)
	}
	return shards
}

// open readies the search for the shards' data, and the calls to the certifiers.
func (r *recovery) open(ctx context.Context) error {
	if err := sudo.MkdirAll(r.Path(operator.RecoveryDir), 0o700, r.Root); err != nil {
		return err
	}
	a, err := r.chooseArchive(ctx)
	if err != nil { // a backup is no reason to go on: the archive may have later rounds than any node
		return err
	}
	places, err := r.FormerArchives()
	if err != nil {
		return err
	}
	var formers []func() (*archive.Archive, error)
	for _, former := range places {
		formers = append(formers, func() (*archive.Archive, error) { return r.OpenArchive(ctx, former.Place) })
	}
	r.client = newlog.Client{Network: r.Network, Genesis: r.Genesis, Key: r.Signer, Consult: r.Consult, Waiting: r.Waiting}
	r.client.View = func() *roster.View { return r.View }
	r.client.Stored = func(round uint64) []chain.Round {
		for _, file := range r.Backups {
			if err := r.data.AddBackup(ctx, file); err != nil {
				r.Say(fmt.Sprintf("cannot look for round %d in %v", round, err))
				_ = r.data.Close() // so that nothing is left of it
				break
			}
		}
		return r.data.Stored(ctx, round)
	}
	r.data = r.search(a, formers)
	return nil
}

func (r *recovery) search(a *archive.Archive, formers []func() (*archive.Archive, error)) *lostdata.Search {
	return lostdata.New(lostdata.Config{
		Network: r.Network, Genesis: r.Genesis, Roster: func() *roster.Roster { return r.Roster }, Verifier: r.Verifier,
		Archive: a, Formers: formers, Consult: r.Consult, Shards: r.Shards, Dir: r.Path(operator.RecoveryDir), Say: r.Say, Waiting: r.Waiting,
	})
}
