package node

import (
	"context"
	"errors"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/ops/backup/feed"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/shard"
	"keelstone.example/keelstone/proof"
)

// replicaFeed gives a backup what it asks of a replica, through the replica's loop.
type replicaFeed struct {
	loop   *looped
	folder *config.Folder
}

// try runs start on the loop. If that declines, or has no replica yet, the node is busy.
func (f replicaFeed) try(ctx context.Context, start func(*shard.Replica) bool) error {
	started, err := f.loop.ask(ctx, func() bool {
		replica, ok := f.loop.gate.Logic().(*shard.Replica)
		return ok && start(replica)
	})
	if !started {
		return errors.Join(feed.ErrBusy, err)
	}
	return nil
}

func (f replicaFeed) Head(ctx context.Context) (feed.Head, error) {
	var head feed.Head
	var held string
	proven := !rollback.Unproven(f.folder) // if not, it may have no more than the genesis
	if err := f.try(ctx, func(replica *shard.Replica) bool {
		header, span, loaded := replica.Applied()
		head = feed.Head{Round: header.Round, First: span.First, Last: span.Last}
		held = f.loop.gate.Held()
		return loaded && (proven || held != "" || replica.Ready())
	}); err != nil {
		return feed.Head{}, err
	}
	if held != "" { // what it has may be far behind the backup that this one would replace
		return feed.Head{}, errors.New("it is no good copy of its shard: " + held)
	}
	return head, nil
}

func (f replicaFeed) Leaves(ctx context.Context, round uint64, start proof.Hash) ([]proof.Leaf, proof.Hash, error) {
	type page struct {
		leaves []proof.Leaf
		next   proof.Hash
		err    error
	}
	read := make(chan page, 1)
	if err := f.try(ctx, func(replica *shard.Replica) bool {
		return replica.Export(start, round, func(leaves []proof.Leaf, next proof.Hash, err error) { read <- page{leaves, next, err} })
	}); err != nil {
		return nil, start, err
	}
	select {
	case p := <-read:
		return p.leaves, p.next, p.err
	case <-ctx.Done():
		return nil, start, ctx.Err()
	}
}
