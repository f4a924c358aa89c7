package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/bucket/buckettest"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// narrow gives each request 20 ms and 90 MB a second, as S3 does, once it is on.
type narrow struct {
	buckettest.Memory
	on bool
}

func (n *narrow) Read(ctx context.Context, name string, limit int) ([]byte, error) {
	data, err := n.Memory.Read(ctx, name, limit)
	if n.on {
		time.Sleep(roundTrip + time.Duration(len(data))*time.Second/90e6)
	}
	return data, err
}

func randomLeaves(count int, round uint64) []proof.Leaf {
	leaves := make([]proof.Leaf, count)
	for i := range leaves {
		binary.BigEndian.PutUint64(leaves[i].ID[1:], rand.Uint64())
		leaves[i].Round = round
	}
	slices.SortFunc(leaves, byID)
	return leaves
}

// BenchmarkRecoveringASubtree reads one at its worst: just before its base is renewed.
func BenchmarkRecoveringASubtree(b *testing.B) {
	const based, runs, runLeaves = 6_400_000, 400, 4000
	ctx, place := b.Context(), new(narrow)
	a, err := Claim(ctx, place, proof.Hash{})
	all := randomLeaves(based, 0)
	scan := func(visit func([]proof.Leaf) error) error { return visit(all) }
	if err == nil {
		_, err = a.PutBase(ctx, 0, 0, scan)
	}
	for round := uint64(1); round <= runs && err == nil; round++ {
		leaves := randomLeaves(runLeaves, round)
		_, err = a.PutRun(ctx, Run{Link: Link{First: round, Last: round}, Leaves: leaves}, nil)
		all = append(all, leaves...)
	}
	slices.SortFunc(all, byID)
	root, rootErr := tree.SubtreeRoot(proof.Standard, scan)
	if err := errors.Join(err, rootErr); err != nil {
		b.Fatal(err)
	}
	round := chain.Block{Header: proof.Header{Round: runs}, Cut: proof.EvenCut(1), Roots: &proof.Roots{root}}
	for _, name := range []string{"memory", "S3"} {
		place.on = name == "S3"
		b.Run(name, func(b *testing.B) {
			b.SetBytes((based + runs*runLeaves) * proof.LeafSize)
			for b.Loop() {
				source, err := a.Source(ctx, Want{Round: round, Shape: proof.Standard, Scratch: disk.OS(b.TempDir())})
				if err == nil {
					err = source.Scan(0, ignore(0))
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkMergingPieces has as many as a shard of four billion leaves can spill.
func BenchmarkMergingPieces(b *testing.B) {
	const pieces, each = 1000, 2000
	s := spill{files: disk.OS(b.TempDir())}
	for range pieces {
		for _, leaf := range randomLeaves(each, 1) {
			s.add(leaf)
		}
		if err := s.flush(); err != nil {
			b.Fatal(err)
		}
	}
	b.SetBytes(pieces * each * proof.LeafSize)
	for b.Loop() {
		if err := s.read(0, nil, func(m *merger) error { return m.takeBefore(nil, func(*proof.Leaf) error { return nil }) }); err != nil {
			b.Fatal(err)
		}
	}
}
