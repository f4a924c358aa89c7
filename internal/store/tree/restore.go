package tree

import (
	"slices"
	"sync/atomic"

	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
)

// Patches is the places of some stored patches, in order, for each subtree. They may hold anything.
type Patches [proof.Subtrees][][]byte

// Patch applies patches to a tree that is not started. A subtree that they touch then has no root,
// and can be used only after Seal or Load. One with a bad patch is dropped.
//
// The patches are first cut up by zone, so that all the workers can share one large subtree.
func (t *Tree) Patch(patches *Patches, workers int) {
	var routers []*router
	for i := range patches {
		if len(patches[i]) > 0 {
			t.bases[i].mu.Lock()
			routers = append(routers, &router{base: &t.bases[i], patches: patches[i]})
		}
	}
	each(routers, workers, (*router).run)
	var jobs []*zoneJob
	for _, r := range routers {
		jobs = append(jobs, r.jobs...)
	}
	slices.SortFunc(jobs, func(a, b *zoneJob) int { return b.bytes - a.bytes }) // so that the workers end together
	each(jobs, workers, (*zoneJob).run)
	for _, r := range routers {
		r.hash = proof.Hash{}
		if r.failed.Load() {
			r.set(t.empty(r.subtree))
		}
		r.account()
		r.mu.Unlock()
	}
}

func each[T any](items []T, workers int, do func(T)) {
	_ = parallel.Run(len(items), workers, func(i int) error { // none fails
		do(items[i])
		return nil
	})
}

// router shares out one subtree's patches among its zones.
type router struct {
	*base
	patches [][]byte
	jobs    []*zoneJob
	failed  atomic.Bool
}

// slot is where a zone's root is named: in a child of an upper node, or as the subtree's root if that is absent.
type slot struct {
	parent ref
	side   byte
	depth  int
}

func (c *contents) at(s slot) ref {
	if s.parent == absent {
		return c.root
	}
	return c.arena.child(s.parent, s.side)
}

func (c *contents) put(s slot, r ref) {
	if s.parent == absent {
		c.root = r
	} else {
		c.arena.setChild(s.parent, s.side, r)
	}
}

// zoneJob is the parts of some patches that lie in one zone.
type zoneJob struct {
	router *router
	zone   *zone
	slot   slot
	places [][]byte
	extent
}

func (r *router) run() {
	r.routeAll(&r.top, slot{depth: proof.TopDepth}, r.patches)
	room := 0
	for i := 0; i < len(r.jobs); i++ { // dividing a zone adds the jobs of its halves
		job := r.jobs[i]
		job.zone.job = nil
		size := r.sizeOf(job.zone)
		if job.outgrowsZone() && r.reserve(2*r.sizes.padded(size)) == nil {
			r.put(job.slot, r.divide(job.zone, r.at(job.slot)))
			r.routeAll(job.zone, job.slot, job.places)
			job.places = nil
		} else {
			room += r.sizes.padded(size+job.nodes*(twigSize+nodeSize)+job.buckets*maxRecord) - size
		}
	}
	if r.reserve(room) != nil { // the arena must not move under the workers
		r.failed.Store(true)
	}
}

func (job *zoneJob) outgrowsZone() bool {
	r, isBucket := job.router, func(places []byte) bool { return places[0]&nodeMark == 0 }
	given := job.bytes - job.tailBytes
	return r.sizeOf(job.zone)-job.zone.garbage+given+given/4 > r.sizes.zone &&
		job.slot.depth < proof.MaxDepth && !r.at(job.slot).isBucket() && !slices.ContainsFunc(job.places, isBucket)
}

func (r *router) routeAll(z *zone, s slot, patches [][]byte) {
	for _, places := range patches {
		if rest, ok := r.route(z, s, places); !ok || len(rest) > 0 {
			r.failed.Store(true)
		}
	}
}

// route takes the first place off a list.
func (r *router) route(z *zone, s slot, places []byte) (rest []byte, ok bool) {
	if z.halves == nil {
		return r.assign(z, s, places)
	}
	if len(places) == 0 || places[0]&^(withLeft|withRight) != nodeMark {
		return nil, false
	}
	node, mark := r.at(s), places[0]
	*r.arena.hash(node), rest, ok = unhashed, places[1:], true
	for side := range byte(2) {
		if ok && mark&(withLeft<<side) != 0 {
			rest, ok = r.route(z.half(side), slot{node, side, s.depth + 1}, rest)
		}
	}
	return rest, ok
}

func (r *router) assign(z *zone, s slot, places []byte) (rest []byte, ok bool) {
	e, ok := measure(places)
	if !ok || z.job == nil && r.at(s) == absent && e.awaitsSweep() {
		return places[e.bytes:], ok
	}
	if z.job == nil {
		z.job = &zoneJob{router: r, zone: z, slot: s}
		r.jobs = append(r.jobs, z.job)
	}
	z.job.places = append(z.job.places, places[:e.bytes])
	z.job.add(e)
	return places[e.bytes:], true
}

func (job *zoneJob) run() {
	r := job.router
	if job.places == nil || r.failed.Load() {
		return
	}
	root := r.at(job.slot)
	if job.tailBytes > 0 {
		layer{r.arena, root}.touchTails(job.places)
	}
	for _, places := range job.places {
		p := patcher{contents: &r.contents, zone: job.zone, unread: places, unmeasured: len(places)}
		root = p.place(root, job.slot.depth)
		if p.failed {
			r.failed.Store(true)
			return
		}
	}
	r.put(job.slot, r.compact(job.zone, root))
}
