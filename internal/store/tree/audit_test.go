package tree

import (
	"math/rand/v2"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

func (v *version) header() proof.Header {
	return proof.Header{Round: v.round, Root: v.roots.Root(), Leaves: uint64(len(v.leaves))}
}

// audit asks three shards for pages, and returns the verifier's verdict.
func (w *world) audit(from, to *version, scanLimit int) (inserted uint64, err error) {
	w.Helper()
	auditor := witness.NewAuditor(w.shape, from.header(), to.header())
	for !auditor.Done() {
		cursor, lasts := auditor.Cursor(), []uint8{0, 130, 255}
		last := lasts[slices.IndexFunc(lasts, func(last uint8) bool { return last >= cursor[0] })]
		prover := Audit{Shape: w.shape, From: from.round, To: to.round, Old: from.roots, New: to.roots, Scan: w.store.Pager(scanLimit)}
		page, next, done, err := prover.Page(cursor, last)
		w.must(err)
		w.must(auditor.Add(page))
		if next != auditor.Cursor() || done != auditor.Done() || int(next[0]) > int(last)+1 {
			w.Fatalf("the prover is at %s, the auditor at %s, and the shard ends at %d", next, auditor.Cursor(), last)
		}
	}
	return auditor.Finish()
}

func (w *world) auditAllPairs(versions []*version, scanLimits ...int) {
	w.Helper()
	for i, from := range versions {
		for _, to := range versions[i:] {
			for _, limit := range scanLimits {
				if n, err := w.audit(from, to, limit); err != nil || int(n) != len(to.leaves)-len(from.leaves) {
					w.Errorf("rounds %d to %d, scans of %d: %d inserted, %v", from.round, to.round, limit, n, err)
				}
			}
		}
	}
}

func TestAuditBetweenAnyRounds(t *testing.T) {
	forEachShape(t, 3, 100, func(w *world) {
		versions := []*version{w.tip}
		for _, n := range []int{1, 0, 400, 30, 600} {
			versions = append(versions, w.advance(w.candidates(n)))
		}
		w.auditAllPairs(versions, 1, 37, 1<<20)
	})
}

// TestAuditOfACrowd has one 16-bit prefix that is larger than a page, and than a scan.
func TestAuditOfACrowd(t *testing.T) {
	rng, prefix := rand.New(rand.NewPCG(2, 2)), proof.Hash{255, 255, 9, 9, 9}
	w := newWorld(t, rng, proof.Standard, treetest.Winners(nil, crowd(rng, prefix, 8, 20), 0))
	genesis := w.tip
	w.auditAllPairs([]*version{genesis, w.advance(crowd(rng, prefix, 36, 35000)), w.advance(crowd(rng, prefix, 36, 3000))}, 1<<20, 2*pieceLeaves)
}

func TestAuditShowsRewrittenHistory(t *testing.T) {
	rewrites := map[string]func([]proof.Leaf) []proof.Leaf{
		"rebound":   func(leaves []proof.Leaf) []proof.Leaf { leaves[5].Payload[0]++; return leaves },
		"deleted":   func(leaves []proof.Leaf) []proof.Leaf { return slices.Delete(leaves, 5, 6) },
		"postdated": func(leaves []proof.Leaf) []proof.Leaf { leaves[5].Round = 2; return leaves },
		"backdated": func(leaves []proof.Leaf) []proof.Leaf {
			leaves[slices.IndexFunc(leaves, func(leaf proof.Leaf) bool { return leaf.Round == 2 })].Round = 1
			return leaves
		},
	}
	forEachShape(t, 1, 0, func(w *world) {
		from := w.advance(crowd(w.rng, proof.Hash{}, 8, 300))
		honest := w.advance(crowd(w.rng, proof.Hash{1}, 8, 300))
		for name, rewrite := range rewrites {
			w.store.Edit(func([]proof.Leaf) []proof.Leaf { return rewrite(slices.Clone(honest.leaves)) })
			leaves := w.store.All(2)
			to := &version{round: 2, leaves: leaves, roots: treetest.Roots(w.shape, leaves)}
			for _, limit := range []int{1, 1000} {
				if _, err := w.audit(from, to, limit); err == nil {
					w.Errorf("a %s leaf passes the audit", name)
				}
			}
		}
	})
}
