// Package carry proves a state in a recent round with no tree, from the witnesses of the last rounds.
// A seat does this for a gateway whose spend's shard is down.
//
// A step's witness shows the whole path of each state that it adds, in the tree before it and in the tree after.
// Take a state of some step, certified or not, and a hash on that state's path in the shard's last certified subtree.
// If no step between the two trees has changed that place, the state's own step shows what the hash is made from.
// Otherwise one of the steps between does: a certified one in its tree after, or an uncertified one in its tree before.
// So those witnesses together give the branch, and each seat can take it as far down as its own go.
//
// Nothing here is trusted. The result is the branch of an ordinary state proof, which the gateway
// and then the client verify against the round's certificate.
package carry

import (
	"encoding/binary"
	"slices"

	"keelstone.example/keelstone/internal/crypto/branch"
	"keelstone.example/keelstone/internal/crypto/insert"
	"keelstone.example/keelstone/proof"
)

// Head names a piece of one step of a slice, which has passed its check.
type Head struct {
	Slice       Slice
	Step        uint8
	First, Last uint8 // its subtrees
}

// Slice names one attempt at a round. It may never have been certified.
type Slice struct {
	Round, Build uint64
	Leader       string // empty if Build is the name of a plan, which any leader builds alike
}

// Planned reports whether the same parts may come again.
func (s Slice) Planned() bool { return s.Leader == "" }

// Body is what a part shows.
type Body struct {
	Leaves  []proof.Leaf
	Witness []byte
	// Absences is read with wire.Branches. Only a part that an earlier release stored has it, in place of the rest.
	Absences []byte
}

// Part is what stays in memory of one.
type Part struct {
	Head
	States []Print // in rising order
	Size   int
	// Read fetches the rest, or as much of it as is sound. Several jobs may call it at once.
	Read func() Body
}

// Print is the start of a state ID.
type Print uint64

// PrintOf returns a state's.
func PrintOf(id *proof.Hash) Print { return Print(binary.BigEndian.Uint64(id[:])) }

// Ask is for a state's branch, as far as the parts show it.
type Ask struct {
	ID proof.Hash
	*branch.Descent
	// Since is the oldest round whose parts could be needed.
	Since uint64
}

// A replayed witness takes several times its bytes of memory. So over fewBytes, only subtreesAtOnce are replayed at a time.
const fewBytes, subtreesAtOnce = 16 << 20, 8

// Has reports whether a part has a state's leaf. That costs far less than a replay.
func Has(parts []Part, id *proof.Hash) bool {
	for i := range parts {
		if p := &parts[i]; p.First <= id[0] && id[0] <= p.Last {
			if _, found := slices.BinarySearch(p.States, PrintOf(id)); found {
				return true
			}
		}
	}
	return false
}

// Carry extends each ask's descent. It replays the newest slices first, and only as far back as it must.
func Carry(shape proof.Shape, parts []Part, asks []Ask) {
	bytes, width := 0, proof.Subtrees
	for _, p := range parts {
		if bytes += p.Size; bytes > fewBytes {
			width = subtreesAtOnce
		}
	}
	groups := make([][]Ask, proof.Subtrees/width)
	for _, a := range asks {
		groups[int(a.ID[0])/width] = append(groups[int(a.ID[0])/width], a)
	}
	r, kept := &replayer{shape: shape, walker: insert.NewWalker(shape), known: branch.NewPreimages()}, bySlice(parts)
	defer r.walker.Release()
	for _, open := range groups {
		r.known.Clear()
		for _, slice := range slices.Backward(kept) {
			open = slices.DeleteFunc(open, func(a Ask) bool { return a.Done() || slice[0].Slice.Round < a.Since })
			if len(open) == 0 {
				break
			}
			r.replaySlice(slice, open)
			for _, a := range open {
				a.Extend(r.known)
			}
		}
	}
}
