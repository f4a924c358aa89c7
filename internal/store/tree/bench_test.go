package tree

import (
	"encoding/binary"
	"flag"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/store/tree/treetest"
	"keelstone.example/keelstone/internal/sys/parallel"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

var (
	benchLeaves  = flag.Int("leaves", 20_000_000, "leaves in the benchmarks' tree")
	benchInserts = flag.Int("inserts", 150_000, "inserts in a benchmark's round")
	benchPrefix  = flag.Int("prefix", 0, "use only the IDs that start with so many zero bits, as a shard of a larger tree does")
	benchSteps   = flag.String("steps", "1", "the share of those inserts in each step, such as 0.5,0.3,0.2")
)

const (
	syntheticRounds = 1000
	cellBits        = 24
)

// synthetic is a leaf store that computes its old leaves, one prefix of cellBits
// at a time, so that the benchmarks measure the tree and need no disk.
type synthetic struct {
	leaves int
	rounds [][]proof.Leaf // those added since
}

func (s *synthetic) appendCell(dst []proof.Leaf, cell uint32) []proof.Leaf {
	var rng rand.PCG
	rng.Seed(uint64(cell)*0x9e3779b97f4a7c15, uint64(cell))
	// A binomial count with about the right mean and spread.
	trials := (8*uint64(s.leaves) + rng.Uint64()>>(64-cellBits)) >> cellBits
	count := 0
	for ; trials > 0; trials -= min(trials, 64) {
		x, y, z := rng.Uint64(), rng.Uint64(), rng.Uint64()
		count += bits.OnesCount64(x & y & z >> (64 - min(trials, 64)))
	}
	for i := range count {
		random := rng.Uint64()
		dst = append(dst, proof.Leaf{Round: random >> 32 % syntheticRounds})
		id := &dst[len(dst)-1].ID
		binary.BigEndian.PutUint64(id[:], uint64(cell)<<(64-cellBits)|uint64(uint32(i)*(1<<31/uint32(count)))<<9)
		binary.BigEndian.PutUint64(id[24:], random)
	}
	return dst
}

func (s *synthetic) Read(buckets []leafstore.Bucket, upTo uint64) error {
	for i, b := range buckets {
		buckets[i].Leaves = s.under(b.Prefix, b.Bits, upTo, b.Leaves[:0])
	}
	return nil
}

func (s *synthetic) under(prefix proof.Hash, bits int, upTo uint64, dst []proof.Leaf) []proof.Leaf {
	first := binary.BigEndian.Uint32(prefix[:]) >> (32 - cellBits)
	for i := range uint32(1) << max(0, cellBits-bits) {
		dst = s.appendCell(dst, first+i)
	}
	dst = slices.DeleteFunc(dst, func(leaf proof.Leaf) bool { return bits > cellBits && !leaf.ID.SharesPrefix(&prefix, bits) })
	for _, leaves := range s.rounds {
		i, _ := slices.BinarySearchFunc(leaves, prefix, func(leaf proof.Leaf, id proof.Hash) int { return leaf.ID.Compare(id) })
		for ; i < len(leaves) && leaves[i].ID.SharesPrefix(&prefix, bits) && leaves[i].Round <= upTo; i++ {
			dst = append(dst, leaves[i])
		}
	}
	return dst
}

func (s *synthetic) scan(subtree int) Scan {
	return func(visit func([]proof.Leaf) error) error {
		var batch []proof.Leaf
		for cell := uint32(subtree) << 16; cell < uint32(subtree+1)<<16; cell++ {
			batch = s.appendCell(batch, cell)
			if cell%256 == 255 {
				if err := visit(batch); err != nil {
					return err
				}
				batch = batch[:0]
			}
		}
		return nil
	}
}

// meter adds up the processor time, wall time and garbage of one step.
type meter struct {
	cpu, wall time.Duration
	bytes     uint64
}

func (m *meter) run(b *testing.B, step func() error) {
	sample := func() (time.Duration, uint64) {
		var usage syscall.Rusage
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), memory.TotalAlloc
	}
	cpu, bytes := sample()
	start := time.Now()
	if err := step(); err != nil {
		b.Fatal(err)
	}
	m.wall += time.Since(start)
	cpuAfter, bytesAfter := sample()
	m.cpu, m.bytes = m.cpu+cpuAfter-cpu, m.bytes+bytesAfter-bytes
}

// benchStep is one step of every round, and what it has cost.
type benchStep struct {
	from, to     int // among the round's candidates
	fork, check  meter
	witnessBytes int
}

// newBenchSteps reads the flag. The last step takes what rounding leaves.
func newBenchSteps(b *testing.B) (steps []benchStep) {
	total, from := 0.0, 0
	for field := range strings.SplitSeq(*benchSteps, ",") {
		share, err := strconv.ParseFloat(field, 64)
		total += share
		if err != nil || share <= 0 || total > 1+1e-9 {
			b.Fatalf("-steps %s: want positive shares that add up to 1", *benchSteps)
		}
		to := int(total * float64(*benchInserts))
		steps, from = append(steps, benchStep{from: from, to: to}), to
	}
	steps[len(steps)-1].to = *benchInserts
	return steps
}

// run builds and checks the step. draft is nil for a round's first.
func (s *benchStep) run(b *testing.B, t *Tree, draft *Overlay, checked *witness.Round, round uint64, candidates []proof.Leaf, more bool) (o *Overlay) {
	candidates = candidates[s.from:s.to]
	var parts []Part
	var mu sync.Mutex
	emit := func(p Part) { mu.Lock(); parts = append(parts, p); mu.Unlock() }
	s.fork.run(b, func() (err error) {
		if draft == nil {
			o, err = t.Fork(nil, round, candidates, emit)
		} else {
			o, err = t.Extend(draft, candidates, emit)
		}
		return err
	})
	leaves := make([][]proof.Leaf, len(parts))
	for i, p := range parts {
		leaves[i], s.witnessBytes = picked(p, candidates, round), s.witnessBytes+len(p.Witness)
	}
	s.check.run(b, func() error {
		return parallel.Run(len(parts), runtime.GOMAXPROCS(0), func(i int) error {
			return checked.Step(parts[i].First, parts[i].Last, leaves[i], parts[i].Witness, more)
		})
	})
	return o
}

// reportSteps gives what some steps cost together: for each of their inserts,
// and in wall time for each round.
func reportSteps(b *testing.B, prefix string, steps []benchStep, inserts float64) {
	sums := map[string]float64{}
	for _, s := range steps {
		sums["fork-cpu-ns"] += float64(s.fork.cpu) / inserts
		sums["check-cpu-ns"] += float64(s.check.cpu) / inserts
		sums["fork-garbage-B"] += float64(s.fork.bytes) / inserts
		sums["witness-B"] += float64(s.witnessBytes) / inserts
		sums["fork-wall-ms"] += s.fork.wall.Seconds() * 1000 / float64(b.N)
		sums["check-wall-ms"] += s.check.wall.Seconds() * 1000 / float64(b.N)
	}
	for unit, sum := range sums {
		b.ReportMetric(sum, prefix+unit)
	}
}

// BenchmarkRound takes a leader through whole rounds, and checks them as a
// certifier does. Use -benchtime 20x or more, to include compaction.
func BenchmarkRound(b *testing.B) {
	store, rng, steps := &synthetic{leaves: *benchLeaves}, rand.New(rand.NewPCG(1, 1)), newBenchSteps(b)
	t, roots := New(proof.Standard, store), new(proof.Roots)
	defer t.Close()
	subtrees := proof.Subtrees >> *benchPrefix
	if err := parallel.Run(subtrees, runtime.GOMAXPROCS(0), func(i int) (err error) {
		roots[i], err = t.Load(uint8(i), syntheticRounds, store.scan(i))
		return err
	}); err != nil {
		b.Fatal(err)
	}
	s := t.Start(syntheticRounds, 0, uint8(subtrees-1), roots)
	loaded := t.MemoryBytes()
	var admit, replay, prove, fold meter
	var overlayBytes, proofBytes int
	for b.Loop() {
		candidates, round := crowd(rng, proof.Hash{}, *benchPrefix, *benchInserts), s.Round()+1
		o, err := t.Fork(nil, round, candidates, nil)
		if err != nil {
			b.Fatal(err)
		}
		replay.run(b, func() (err error) { o, err = t.Replay(round, candidates, &o.roots); return err })
		for i, c := range o.own().changes {
			if c != nil {
				t.bases[i].recycle(c.layer.arena) // as a follower's Fold would
			}
		}
		admit.run(b, func() error { return warmAll(s, candidates) })
		o = nil
		checked := witness.NewRound(proof.Standard, round)
		for i := range steps {
			o = steps[i].run(b, t, o, checked, round, candidates, i < len(steps)-1)
		}
		for _, c := range o.own().changes {
			if c != nil {
				overlayBytes += cap(c.layer.arena)
			}
		}
		store.rounds = append(store.rounds, o.Leaves())
		prove.run(b, func() (err error) {
			s, err = t.Certify(o, &o.roots)
			if err != nil {
				return err
			}
			var out []byte
			for batch, leaf := range Proving(s, candidates, idOf) {
				out, _, _, err = s.Prove(out[:0], leaf.ID, batch)
				if err != nil {
					return err
				}
				proofBytes += len(out)
			}
			return nil
		})
		fold.run(b, func() error { t.FoldEach(func(_ uint64, patches func() []byte) { patches() }); return nil })
	}
	inserts := float64(b.N * *benchInserts)
	for name, m := range map[string]meter{"admit": admit, "replay": replay, "prove": prove, "fold": fold} {
		b.ReportMetric(float64(m.cpu)/inserts, name+"-cpu-ns")
	}
	reportSteps(b, "", steps, inserts)
	if len(steps) > 1 {
		reportSteps(b, "last-", steps[len(steps)-1:], float64(b.N*(*benchInserts-steps[len(steps)-1].from)))
	}
	b.ReportMetric(float64(overlayBytes)/inserts, "overlay-B")
	b.ReportMetric(float64(proofBytes)/inserts, "proof-B")
	b.ReportMetric(float64(loaded)/(1<<20), "loaded-MiB")
	b.ReportMetric(float64(t.MemoryBytes())/(1<<20), "final-MiB")
}

func warmAll(s *Snapshot, candidates []proof.Leaf) error {
	for _, leaf := range Peeking(s, candidates, idOf) {
		if clash, full := s.Peek(leaf.ID); clash || full {
			if err := s.Warm(leaf.ID); err != nil {
				return err
			}
		}
	}
	return nil
}

// oneSubtree returns the batches of subtree 1, and how many leaves they hold.
func oneSubtree(b *testing.B) (batches [][]proof.Leaf, count int) {
	if err := (&synthetic{leaves: *benchLeaves}).scan(1)(func(batch []proof.Leaf) error {
		batches, count = append(batches, slices.Clone(batch)), count+len(batch)
		return nil
	}); err != nil {
		b.Fatal(err)
	}
	return batches, count
}

func BenchmarkLoad(b *testing.B) {
	batches, count := oneSubtree(b)
	t := New(proof.Standard, nil)
	defer t.Close()
	for b.Loop() {
		if _, err := t.Load(1, syntheticRounds, func(visit func([]proof.Leaf) error) (err error) {
			for i := 0; i < len(batches) && err == nil; i++ {
				err = visit(batches[i])
			}
			return err
		}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/leaf")
}

// BenchmarkAudit proves and checks the last round of one subtree.
func BenchmarkAudit(b *testing.B) {
	batches, count := oneSubtree(b)
	a := Audit{Shape: proof.Standard, From: syntheticRounds - 2, To: syntheticRounds - 1, Old: &proof.Roots{1: {1}}, New: new(proof.Roots)}
	all := slices.Concat(batches...)
	a.Scan = func(start proof.Hash, _, _ uint64, maxLeaves int) ([]proof.Leaf, proof.Hash, error) {
		from, _ := slices.BinarySearchFunc(all, start, func(leaf proof.Leaf, id proof.Hash) int { return leaf.ID.Compare(id) })
		if to := from + maxLeaves; to < len(all) {
			return all[from:to], all[to].ID, nil
		}
		return all[from:], proof.Hash{2}, nil
	}
	for b.Loop() {
		for auditor := witness.NewAuditor(a.Shape, proof.Header{Round: a.From}, proof.Header{Round: a.To}); !auditor.Done(); {
			page, _, _, err := a.Page(auditor.Cursor(), 255)
			if err != nil || auditor.Add(page) != nil {
				b.Fatal(err, auditor.Add(page))
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/leaf")
}

// BenchmarkTinyTree is the life of a tree in a simulation.
func BenchmarkTinyTree(b *testing.B) {
	store, roots := new(treetest.Store), proof.EmptyRoots()
	for b.Loop() {
		t := New(proof.Standard, store)
		for i := range proof.Subtrees {
			if _, err := t.Load(uint8(i), 0, store.Scan(uint8(i), 0, 1)); err != nil {
				b.Fatal(err)
			}
		}
		t.Start(0, 0, 255, roots)
		t.Close()
	}
}
