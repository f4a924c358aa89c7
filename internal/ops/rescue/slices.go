package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/certifier/check/kept"
	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/consensus/ballot"
	"keelstone.example/keelstone/internal/crypto/sigcheck"
	"keelstone.example/keelstone/internal/crypto/spendbatch"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// A saved slice is a version byte, and then its spends.
const savedVersion = 1

// version is what some seats say that a slice holds. Each spend is signed by its owner.
type version struct {
	leaves []proof.Leaf // in ID order
	spends []spendbatch.Spend
	seats  ballot.Seats
	// sure is set if three seats give it and none another, or once it has given the roots.
	sure bool
}

// fetchSlice returns the versions of a slice that can be had, the likeliest first.
func (r *Rescue) fetchSlice(ctx context.Context, c change) []*version {
	name := c.Request
	versions := r.copies[name]
	if len(versions) > 0 && versions[0].sure {
		return versions
	}
	if saved := r.load(name); saved != nil {
		return []*version{saved}
	}
	versions = nil
	for _, node := range r.Roster().Attesters() {
		v := newVersion(r.download(ctx, node, c), name.Round)
		i := slices.IndexFunc(versions, func(other *version) bool { return slices.Equal(other.leaves, v.leaves) })
		switch {
		case i >= 0:
			v = versions[i]
		case len(v.leaves) > 0 && r.signed(v.spends):
			versions = append(versions, v)
		default:
			continue
		}
		v.seats.Add(node.Seat())
	}
	// Three seats include an honest one, unless the roster lists a checker that its seat has disowned. So none may differ.
	if len(versions) == 1 && versions[0].seats.Blocking() {
		versions[0].sure = true
	}
	slices.SortStableFunc(versions, func(a, b *version) int { return cmp.Compare(b.seats.Len(), a.seats.Len()) })
	r.copies[name] = versions
	return versions
}

// download returns all the spends that a node has of a slice, or none.
func (r *Rescue) download(ctx context.Context, node roster.Node, c change) (spends spendbatch.Batch) {
	request := c.Request
	for {
		page := ask(ctx, r, node, &request, func(p *kept.Page) bool { return p.Request == request })
		if page == nil || page.Total > c.most {
			return nil
		}
		count, whole := page.Spends.Count()
		spends, request.Skip = append(spends, page.Spends...), request.Skip+uint64(count)
		switch {
		case whole && request.Skip == page.Total:
			return spends
		case !whole || count != kept.PageSpends || request.Skip > page.Total: // a liar could drag on for ever
			return nil
		}
	}
}

// newVersion sorts a slice's spends, and derives their leaves.
func newVersion(batch spendbatch.Batch, round uint64) *version {
	type pair struct {
		id    proof.Hash
		spend spendbatch.Spend
	}
	var pairs []pair
	for _, spend := range batch.All() {
		pairs = append(pairs, pair{spend.StateID(), spend})
	}
	slices.SortFunc(pairs, func(a, b pair) int { return a.id.Compare(b.id) })
	v := &version{leaves: make([]proof.Leaf, len(pairs)), spends: make([]spendbatch.Spend, len(pairs))}
	for i, p := range pairs {
		if p.spend.LastRound() < round {
			return new(version)
		}
		v.leaves[i], v.spends[i] = proof.Leaf{ID: p.id, Payload: p.spend.Payload(), Round: round}, p.spend
	}
	return v
}

// signed reports whether every spend is its owner's. No root covers the signatures, and mirrors check them.
func (r *Rescue) signed(spends []spendbatch.Spend) bool {
	var forged atomic.Bool
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for chunk := range slices.Chunk(spends, sigcheck.Batch) {
		group.Go(func() error {
			valid := make([]bool, len(chunk))
			sigcheck.Spends(r.Network.ID, spendbatch.Batch(slices.Concat(chunk...)), make([]proof.Hash, len(chunk)), valid)
			if slices.Contains(valid, false) {
				forged.Store(true)
			}
			return nil
		})
	}
	_ = group.Wait() // it has no errors
	return !forged.Load()
}

func savedPrefix(shard uint16) string { return fmt.Sprintf("slice-%d-", shard) }

func (r *Rescue) savedPath(name kept.Request) string {
	return filepath.Join(r.Dir, fmt.Sprintf("%s%d-%x-%x", savedPrefix(name.Shard), name.Round, name.Before[:16], name.After[:16]))
}

// save stores a tail's slices, which are sure, so that they outlast the checkers' memory.
func (r *Rescue) save(t *tail) error {
	for _, s := range t.slices {
		record := disk.AppendRecord(nil, []byte{savedVersion}, slices.Concat(s.versions[0].spends...))
		if err := config.WriteFile(r.savedPath(s.Request), record, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// load returns nil unless a slice was saved, and is intact.
func (r *Rescue) load(name kept.Request) *version {
	data, err := os.ReadFile(r.savedPath(name))
	if err == nil {
		data, _, err = disk.ReadRecord(data)
	}
	if err != nil || len(data) < 2 || data[0] != savedVersion {
		return nil
	}
	v := newVersion(data[1:], name.Round)
	v.sure = true
	return v
}

// Forget removes what was saved of the lost shards. Call it once the archive has their restart.
func (r *Rescue) Forget() (err error) {
	for _, shard := range r.Shards {
		names, _ := fs.Glob(os.DirFS(r.Dir), savedPrefix(shard)+"*") // the pattern is well formed
		for _, name := range names {
			err = errors.Join(err, os.Remove(filepath.Join(r.Dir, name)))
		}
	}
	return err
}
