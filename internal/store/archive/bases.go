package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"golang.org/x/sync/errgroup"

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
	object := newObject(0)
	var spoilt error
	err = scan(func(leaves []proof.Leaf) error {
		for i := range leaves {
			object = leaves[i].Append(object)
			if len(object) < headerSize+PartLeaves*proof.LeafSize {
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

// scanBase visits a base's leaves in ID order. visit may change them.
func (a *Archive) scanBase(ctx context.Context, subtree uint8, round uint64, visit func([]proof.Leaf) error) error {
	end, err := a.get(ctx, address{basesOf(subtree).name(round), kindBase, uint16(subtree), round})
	if err != nil {
		return err
	}
	var previous *proof.Hash
	for part := uint64(0); part <= end.Extra; part++ {
		o := end
		if part < end.Extra {
			o, err = a.get(ctx, address{partName(subtree, round, part), kindPart, uint16(subtree), round})
		}
		if err != nil {
			return err
		}
		if o.Extra != part {
			return o.blame(fmt.Errorf("%w: it is part %d", ErrForeign, o.Extra))
		}
		leaves, err := parseLeaves(o.body)
		if err != nil {
			return o.blame(err)
		}
		for i := range leaves {
			leaf := &leaves[i]
			inOrder := previous == nil || previous.Compare(leaf.ID) < 0
			if !inOrder || leaf.ID[0] != subtree || leaf.Round > round {
				return o.blame(fmt.Errorf("%w: the leaf of state %s is out of place", ErrDamaged, leaf.ID))
			}
			previous = &leaf.ID
		}
		if previous != nil {
			previous = new(*previous)
		}
		if err := visit(leaves); err != nil {
			return err
		}
	}
	return nil
}
