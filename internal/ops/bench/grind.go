package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/store/genesis"
	"keelstone.example/keelstone/proof"
)

// Bounds on the work before the clock starts.
const (
	maxGrindHashes = 1e11
	maxGround      = 1 << 24 // sources, of 32 bytes each
	maxKnownTags   = 1 << 28 // of 2 bytes each
)

// grindAhead finds count states of one owner that are wanted, at about cost
// hashes each, on every core. The lanes then draw on them together.
func (r *run) grindAhead(ctx context.Context, k kind, count uint64, cost float64, wanted func(proof.Hash) bool) (func(*signer) maker, error) {
	if count > maxGround || float64(count)*cost > maxGrindHashes {
		return nil, fmt.Errorf("%d spends at %.0f hashes each is too much to grind: lower --hostile or --duration", count, cost)
	}
	owner, sources := newSigner(r.Network.ID).newPair(), make([]proof.Hash, count)
	var found, used atomic.Uint64
	var grinders sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		grinders.Go(func() {
			for s := newSigner(r.Network.ID); found.Load() < count && ctx.Err() == nil; {
				for range 1024 {
					if source := s.newHash(); wanted(proof.StateID(owner.public, source)) {
						if n := found.Add(1); n <= count {
							sources[n-1] = source
						}
					}
				}
			}
		})
	}
	for ; found.Load() < count && ctx.Err() == nil; time.Sleep(watchEvery) {
		r.Progress(fmt.Sprintf("grinding %q spends, at about %.0f hashes each: %d of %d", k, cost, found.Load(), count))
	}
	grinders.Wait()
	return func(s *signer) maker {
		return func(q *request) { q.spend = s.sign(&owner, sources[used.Add(1)-1]) }
	}, ctx.Err()
}

// leading returns the first bits bits of an ID, for bits up to 64.
func leading(id proof.Hash, bits int) uint64 { return binary.BigEndian.Uint64(id[:]) >> (64 - bits) }

// bucketDepth returns a depth that few of a subtree's buckets are below, in a tree of so many leaves.
func bucketDepth(leaves uint64, subtree byte) int {
	const slack = 1.15 // buckets that are fuller than the mean split sooner
	buckets := slack * float64(leaves) / float64(proof.Standard.Capacity(subtree))
	return max(int(math.Ceil(math.Log2(max(buckets, 1)))), proof.TopDepth)
}

// knownTags holds the tags of the generated leaves, by bucket: what an attacker
// could learn from lookups. Of a very large tree it holds some subtrees only.
type knownTags [proof.Subtrees]struct {
	depth int
	ends  []uint32 // where each bucket's tags end, after a leading 0
	tags  []byte
}

func newKnownTags(ctx context.Context, g genesis.Generated, leaves uint64) (*knownTags, error) {
	known := new(knownTags)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for subtree := range min(max(maxKnownTags*proof.Subtrees/g.Leaves, 1), proof.Subtrees) {
		group.Go(func() error {
			s := &known[subtree]
			s.depth = bucketDepth(leaves, byte(subtree))
			s.ends = make([]uint32, 1+1<<(s.depth-proof.TopDepth))
			s.tags = make([]byte, 0, g.Leaves/250*proof.TagSize)
			err := g.Scan(byte(subtree), func(batch []proof.Leaf) error {
				for i := range batch {
					s.tags = binary.BigEndian.AppendUint16(s.tags, proof.Standard.Tag(batch[i].ID))
					s.ends[1+known.bucket(batch[i].ID)] = uint32(len(s.tags))
				}
				return ctx.Err()
			})
			for i := 1; i < len(s.ends); i++ {
				s.ends[i] = max(s.ends[i], s.ends[i-1]) // an empty bucket ends where the one before does
			}
			return err
		})
	}
	return known, group.Wait()
}

// bucket numbers an ID's bucket within its subtree.
func (k *knownTags) bucket(id proof.Hash) uint64 {
	depth := k[id[0]].depth
	return leading(id, depth) & (1<<(depth-proof.TopDepth) - 1)
}

func (k *knownTags) clashes(id proof.Hash) bool {
	s := &k[id[0]]
	if s.ends == nil {
		return false
	}
	bucket := k.bucket(id)
	tags := s.tags[s.ends[bucket]:s.ends[bucket+1]]
	return proof.FindTag(tags, proof.Standard.Tag(id)) < len(tags)/proof.TagSize
}

// cost returns the hashes that one clash takes, on average.
func (k *knownTags) cost() float64 {
	chance := 0.0
	for i := range k {
		chance += math.Ldexp(float64(len(k[i].tags)/proof.TagSize), -k[i].depth-proof.Standard.TagBits)
	}
	return 1 / chance
}

// fullBuckets holds buckets that recent proofs have shown to be full. They
// cannot be found ahead, because the ordinary load keeps splitting them.
type fullBuckets struct {
	mu                  sync.Mutex
	newer, older        map[bucketName]struct{} // older is dropped when newer reaches limit
	limit               int
	shallowest, deepest int // the depths seen
}

type bucketName struct {
	depth  int
	prefix uint64
}

func newFullBuckets(leaves uint64) *fullBuckets {
	// One bucket in 128 takes about as many hashes to hit, and is seldom stale.
	const meanBucket, share = 45, 128
	return &fullBuckets{newer: map[bucketName]struct{}{}, limit: int(min(max(leaves/meanBucket/share, 64), 1<<20)), shallowest: math.MaxInt}
}

func (f *fullBuckets) learn(id proof.Hash, stateProof []byte) {
	depth, count := proof.StateBucket(stateProof)
	if count < proof.Standard.Capacity(id[0]) || depth > 64 {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.newer) >= f.limit {
		f.newer, f.older = make(map[bucketName]struct{}, f.limit), f.newer
	}
	f.newer[bucketName{depth, leading(id, depth)}] = struct{}{}
	f.shallowest, f.deepest = min(f.shallowest, depth), max(f.deepest, depth)
}

// take reports whether id lands in a full bucket, which is then forgotten.
func (f *fullBuckets) take(id proof.Hash) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for depth := f.shallowest; depth <= f.deepest; depth++ {
		name := bucketName{depth, leading(id, depth)}
		_, isNew := f.newer[name]
		if _, isOld := f.older[name]; isNew || isOld {
			delete(f.newer, name)
			delete(f.older, name)
			return true
		}
	}
	return false
}
