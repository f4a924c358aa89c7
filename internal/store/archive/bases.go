package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/internal/store/tree"
	"keelstone.example/keelstone/proof"
)

// PartLeaves is the size of each part of a base but its end. It is fixed, so
// that replicas that write the same base write the same objects. Tests make it small.
var PartLeaves = 1 << 17

// PutBase stores all of a subtree's leaves up to a round. Since a leaf names its
// round, the base serves for every earlier round too.
func (a *Archive) PutBase(ctx context.Context, subtree uint8, round uint64, scan tree.Scan) (size int, err error) {
	h := header{Kind: kindPart, Owner: uint16(subtree), First: round, Last: round}
	object, partSize := newObject(0), headerSize+PartLeaves*proof.LeafSize
	var spoilt error
	err = scan(func(leaves []proof.Leaf) error {
		for i := range leaves {
			if len(object)+proof.LeafSize > cap(object) { // append's own small steps would copy a part five times
				object = append(make([]byte, 0, min(4*len(object), partSize)), object...)
			}
			object = leaves[i].Append(object)
			if len(object) < partSize {
				continue
			}
			switch err := a.putPart(ctx, h, object); {
			case IsHole(err):
				spoilt = err // the scan goes on, as only its end tells whether these leaves are the wrong ones
			case err != nil:
				return err
			}
			size += len(object)
			object = newObject(len(object))
			h.Extra++
		}
		return nil
	})
	if err := cmp.Or(err, spoilt); err != nil {
		return size, err
	}
	h.Kind = kindBase
	return size + len(object), a.putFixed(ctx, basesOf(subtree).name(round), h, object)
}

// putPart stores a part, or checks the one that is there. A replica with damaged leaves writes parts before it
// finds that they miss their root, and nobody may put an end on those.
func (a *Archive) putPart(ctx context.Context, h header, object []byte) error {
	at := address{partName(uint8(h.Owner), h.First, h.Extra), kindPart, h.Owner, h.First}
	if err := a.put(ctx, at.name, h, object); !errors.Is(err, fs.ErrExist) {
		return err
	}
	stored, err := a.get(ctx, at)
	if err == nil && !bytes.Equal(stored.body, object[headerSize:]) {
		return stored.blame(fmt.Errorf("%w: another replica wrote other leaves", ErrDamaged))
	}
	return err
}

// NewestBases returns the round of the newest base of each subtree from first to last that has one.
func (a *Archive) NewestBases(ctx context.Context, first, last uint8) (map[uint8]uint64, error) {
	if rounds, err := a.walkBases(ctx, first, last); rounds != nil || err != nil {
		return rounds, err
	}
	rounds := map[uint8]uint64{}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxWorkers)
	for subtree := int(first); subtree <= int(last); subtree++ {
		group.Go(func() error {
			round, found, err := a.floor(ctx, basesOf(uint8(subtree)), Newest)
			if found {
				mu.Lock()
				defer mu.Unlock()
				rounds[uint8(subtree)] = round
			}
			return err
		})
	}
	return rounds, group.Wait()
}

// walkBases is NewestBases in one request, where each subtree would take three. It returns nil if the bucket cannot, or has too many.
func (a *Archive) walkBases(ctx context.Context, first, last uint8) (map[uint8]uint64, error) {
	folder := basesOf(first).top()
	if first == last {
		folder = string(basesOf(first))
	}
	entries, err := a.walk(ctx, folder, maxWalked)
	if entries == nil {
		return nil, err
	}
	rounds := map[uint8]uint64{}
	for _, e := range entries {
		var subtree uint8
		var top, middle, own uint64
		name := folder + "/" + e.Name
		_, _ = fmt.Sscanf(name, "bases/%d/%d/%d/%d", &subtree, &top, &middle, &own) // the name is compared below
		round := top*roundsUnder(2) + middle*roundsUnder(1) + own
		if name == basesOf(subtree).name(round) && first <= subtree && subtree <= last {
			rounds[subtree] = max(rounds[subtree], round)
		}
	}
	return rounds, nil
}

// scanBase visits a base's leaves in ID order. visit may change them, but not keep them.
//
// A prune may delete the base meanwhile, and begins with its end. Any later
// base has the same leaves among its own, so the scan goes on in the newest.
func (a *Archive) scanBase(ctx context.Context, subtree uint8, round uint64, visit func([]proof.Leaf) error) error {
	var last *proof.Hash // that was visited
	for from := round; ; {
		err := a.readBase(ctx, subtree, from, func(leaves []proof.Leaf) error {
			if from > round {
				leaves = slices.DeleteFunc(leaves, func(leaf proof.Leaf) bool { return leaf.Round > round || last != nil && leaf.ID.Compare(*last) <= 0 })
			}
			if len(leaves) > 0 {
				last = new(leaves[len(leaves)-1].ID)
			}
			return visit(leaves)
		})
		if !errors.Is(err, ErrMissing) {
			return err
		}
		successor, failed := a.successor(ctx, subtree, from)
		if failed != nil || successor <= from {
			return cmp.Or(failed, err)
		}
		from = successor
	}
}

// successor returns the round of a subtree's newest base if the given one is gone, and otherwise zero.
func (a *Archive) successor(ctx context.Context, subtree uint8, round uint64) (uint64, error) {
	if _, err := a.read(ctx, basesOf(subtree).name(round), headerSize); !errors.Is(err, ErrMissing) {
		return 0, err
	}
	newest, _, err := a.floor(ctx, basesOf(subtree), Newest)
	return newest, err
}

// checkBaseRoot requires that the leaves which scan gives for a base have its round's root.
func checkBaseRoot(shape proof.Shape, subtree uint8, round chain.Block, scan tree.Scan) error {
	root, err := tree.SubtreeRoot(shape, scan)
	if err == nil && root != round.Roots[subtree] {
		return &ObjectError{basesOf(subtree).name(round.Header.Round), fmt.Errorf("%w: its leaves do not give the certified root of its round", ErrDamaged)}
	}
	return err
}

// readBase is scanBase for that very base.
func (a *Archive) readBase(ctx context.Context, subtree uint8, round uint64, visit func([]proof.Leaf) error) error {
	end, err := a.get(ctx, address{basesOf(subtree).name(round), kindBase, uint16(subtree), round})
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var ahead []chan fetched
	order := baseOrder{subtree: subtree, round: round}
	for part, asked := uint64(0), uint64(0); part < end.Extra; part++ {
		for ; asked < end.Extra && len(ahead) <= a.partsAhead; asked++ {
			ahead = append(ahead, a.getLater(ctx, address{partName(subtree, round, asked), kindPart, uint16(subtree), round}))
		}
		f := <-ahead[0]
		ahead = ahead[1:]
		if f.err == nil && f.Extra != part {
			f.err = f.blame(fmt.Errorf("%w: it is part %d", ErrForeign, f.Extra))
		}
		if f.err == nil {
			f.err = order.visit(f.object, visit)
		}
		if f.err != nil {
			return f.err
		}
	}
	return order.visit(end, visit)
}

// baseOrder checks that a base's leaves are in their places, from one part to the next.
type baseOrder struct {
	subtree  uint8
	round    uint64
	begun    bool
	previous proof.Hash
	batch    []proof.Leaf
}

func (b *baseOrder) visit(o object, visit func([]proof.Leaf) error) (err error) {
	for body := range slices.Chunk(o.body, batchLeaves*proof.LeafSize) {
		if b.batch, err = appendLeaves(b.batch[:0], body); err != nil {
			return o.blame(err)
		}
		for i := range b.batch {
			leaf := &b.batch[i]
			if b.begun && b.previous.Compare(leaf.ID) >= 0 || leaf.ID[0] != b.subtree || leaf.Round > b.round {
				return o.blame(fmt.Errorf("%w: the leaf of state %s is out of place", ErrDamaged, leaf.ID))
			}
			b.begun, b.previous = true, leaf.ID
		}
		if err := visit(b.batch); err != nil {
			return err
		}
	}
	return nil
}
