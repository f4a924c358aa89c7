package ballot

import (
	"cmp"
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
)

var boundsFlag = flag.String("bounds", "", "explore these bounds only, as BALLOTSxROUNDS or BALLOTSxROUNDSi (interleaved)")

// TestExplore runs the real Voter through every execution within small bounds:
// five honest certifiers, two that sign anything, and a sequencer that sends
// any of them any message that it has the signatures for, as often as it likes.
// Each block has two rival children.
func TestExplore(t *testing.T) {
	all := []string{"2x2", "4x1", "1x3", "2x1i", "1x2i"}
	if *boundsFlag != "" {
		all = strings.Split(*boundsFlag, ",")
	}
	for _, bounds := range all {
		t.Run(bounds, func(t *testing.T) {
			var ballots, rounds int
			if _, err := fmt.Sscanf(bounds, "%dx%d", &ballots, &rounds); err != nil || rounds > 3 || ballots*(2<<rounds-1) > 64 {
				t.Fatalf("bounds %q are malformed or too large", bounds)
			}
			x := &explorer{menu: newMenu(ballots, rounds), interleave: strings.HasSuffix(bounds, "i"), seen: map[key]struct{}{}, locals: map[local]uint16{}}
			if !x.visit(x.openNext(world{})) {
				t.Fatalf("fork after %d states:\n%s", len(x.seen), strings.Join(x.trace(), "\n"))
			}
			if x.deepest != rounds {
				t.Fatalf("no execution certified round %d, so the search proves nothing", rounds)
			}
			t.Logf("no fork in %d states; %d voter states, %d calls of the voter", len(x.seen), len(x.voters), x.calls)
		})
	}
}

// The search merges executions that differ in ways that cannot matter:
//
//   - Honest certifiers are interchangeable, and so are two rival blocks that
//     nothing has referred to yet.
//   - Once a statement has a quorum, who signed it is forgotten.
//   - A voter's ballots never go down and none depends on a later one. So any
//     execution can be reordered to run ballot by ballot, with all five opening
//     each. The sequencer keeps the three lowest statuses, which justify the most.
//   - Prepare does not touch the lock, nor Commit the tip. Adopting a lock moves the
//     tip only as a Prepare on that base would. So within a ballot,
//     every Prepare can come first. Interleaved bounds do without this step.

// local is one honest certifier, with its votes that lack a quorum so far.
type local struct {
	commits  uint64 // by statement
	prepares uint16 // by block, in the present ballot
	voter    uint16
}

// common is what the sequencer holds.
type common struct {
	prepared   uint64 // by certificate
	committed  uint64 // by statement: the commit certificates, which may serve as bases
	certified  uint16 // by block
	statuses   [honestNeeded]uint8
	ballot     uint8
	committing bool
}

type world struct {
	common
	locals [honest]local
}

type key struct {
	common
	locals [honest]uint16
}

type step struct {
	voter int
	what  string
}

type explorer struct {
	*menu
	interleave bool
	seen       map[key]struct{}
	locals     map[local]uint16
	path       []step // of a fork, last step first
	deepest    int
}

func (x *explorer) trace() (lines []string) {
	for _, s := range slices.Backward(x.path) {
		lines = append(lines, strings.Replace(s.what, "%", fmt.Sprint(s.voter), 1))
	}
	return lines
}

func (x *explorer) keyOf(w *world) key {
	k := key{common: w.common}
	for i, l := range w.locals {
		id, ok := x.locals[l]
		if !ok {
			id = uint16(len(x.locals))
			if int(id) != len(x.locals) {
				panic("too many local states for a key")
			}
			x.locals[l] = id
		}
		k.locals[i] = id
	}
	slices.Sort(k.locals[:])
	return k
}

// visit explores everything reachable from w, and returns false on a fork.
func (x *explorer) visit(w world) bool {
	k := x.keyOf(&w)
	if _, ok := x.seen[k]; ok {
		return true
	}
	x.seen[k] = struct{}{}
	if w.certified != 0 {
		newest := bits.Len16(w.certified) - 1
		if w.certified&^x.lineage[newest] != 0 {
			return false
		}
		x.deepest = max(x.deepest, len(x.names[newest]))
	}
	redundant := x.redundant(&w)
	for i, l := range w.locals {
		if slices.Contains(w.locals[:i], l) {
			continue
		}
		for cert := range certificates(w.committed) {
			if cert > 0 && !w.committing && !x.try(w, i, x.prepares(l.voter, w.ballot, cert, true, w.statuses), redundant) {
				return false
			}
		}
		for cert := range certificates(w.prepared) {
			if !w.committing && !x.try(w, i, x.prepares(l.voter, w.ballot, cert, false, w.statuses), redundant) {
				return false
			}
			if (w.committing || x.interleave) && !x.try(w, i, x.commits(l.voter, w.ballot, cert), 0) {
				return false
			}
		}
	}
	if !w.committing && !x.interleave {
		return x.visit(x.endPrepares(w))
	}
	if int(w.ballot) < x.ballots && !x.visit(x.openNext(w)) {
		x.path = append(x.path, step{what: fmt.Sprintf("all open ballot %d", w.ballot+1)})
		return false
	}
	return true
}

func (x *explorer) try(w world, i int, moves []move, redundant uint16) bool {
	for _, m := range moves {
		if m.prepares&redundant == 0 && !x.visit(x.apply(w, i, m)) {
			x.path = append(x.path, step{i, m.what})
			return false
		}
	}
	return true
}

// redundant returns the second of each pair of rivals that w does not refer to.
func (x *explorer) redundant(w *world) (blocks uint16) {
	used := w.certified
	for cert := range certificates(w.prepared) {
		used |= x.lineage[x.blockOf(cert)]
	}
	for _, l := range w.locals {
		used |= x.tips[l.voter]
		for rest := l.prepares; rest != 0; rest &= rest - 1 {
			used |= x.lineage[bits.TrailingZeros16(rest)]
		}
	}
	for first := 1; first < len(x.names); first += 2 {
		if used>>first&0b11 == 0 {
			blocks |= 0b10 << first
		}
	}
	return blocks
}

// apply records a voter's move, and the certificates that it completes.
func (x *explorer) apply(w world, i int, m move) world {
	l := &w.locals[i]
	l.voter, l.prepares, l.commits = m.voter, l.prepares|m.prepares, l.commits|m.commits
	var prepares, commits [honestNeeded]uint64 // what has at least 1, 2 and 3 votes
	for _, l := range w.locals {
		count(&prepares, uint64(l.prepares))
		count(&commits, l.commits)
	}
	shift := x.certificate(int(w.ballot), 0)
	w.prepared |= prepares[honestNeeded-1] << shift
	w.committed |= commits[honestNeeded-1]
	for rest := commits[honestNeeded-1]; rest != 0; rest &= rest - 1 {
		w.certified |= 1 << x.blockOf(bits.TrailingZeros64(rest))
	}
	for j := range w.locals {
		w.locals[j].prepares &^= uint16(w.prepared >> shift)
		w.locals[j].commits &^= w.committed
	}
	return w
}

func count(atLeast *[honestNeeded]uint64, votes uint64) {
	for n := honestNeeded - 1; n > 0; n-- {
		atLeast[n] |= atLeast[n-1] & votes
	}
	atLeast[0] |= votes
}

func (x *explorer) endPrepares(w world) world {
	w.committing, w.statuses = true, [honestNeeded]uint8{}
	for i, l := range w.locals {
		state := x.voters[l.voter]
		state.Tip = Tip{}
		w.locals[i].voter, w.locals[i].prepares = x.intern(state), 0
	}
	return w
}

func (x *explorer) openNext(w world) world {
	w.ballot++
	w.committing = false
	var locks [honest]uint8
	for i, l := range w.locals {
		w.locals[i] = local{commits: l.commits & x.stillSigned[w.ballot]}
		w.locals[i].voter, locks[i] = x.open(l.voter, w.ballot)
	}
	// Certificates are numbered by ballot and then round.
	slices.SortFunc(locks[:], cmp.Compare)
	copy(w.statuses[:], locks[:])
	return w
}
