package model

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
)

// A step is one line of a trace. Few are printed, so it is formatted late.
type step struct {
	format string // names its arguments by index, as in %[2]d
	args   [4]int
}

func did(format string, args ...int) step {
	s := step{format: format}
	copy(s.args[:], args)
	return s
}

func (s step) String() string {
	if !strings.Contains(s.format, "%") {
		return s.format
	}
	return fmt.Sprintf(s.format, s.args[0], s.args[1], s.args[2], s.args[3])
}

// A model is a state machine with a property.
type model[S comparable] interface {
	start() S
	// next visits every state that is one step from s.
	next(s S, visit func(S, step))
	// canonical gives one state for all that differ only by an exchange of like seats.
	canonical(s S) S
	// broken says what is wrong with s, or is empty.
	broken(s S) string
}

type result struct {
	states int
	broken string
	trace  []string // a shortest one, if anything is broken
}

// search visits every reachable state, nearest first, until one is broken.
func search[S comparable](m model[S]) result {
	seen := newStates[S]()
	seen.add(m.canonical(m.start()), 0)
	for at := uint32(0); at < seen.len; at++ {
		s := seen.at(at).state
		if why := m.broken(s); why != "" {
			return result{int(seen.len), why, replay(m, seen.pathTo(at))}
		}
		m.next(s, func(t S, _ step) { seen.add(m.canonical(t), at) })
	}
	return result{states: int(seen.len)}
}

// replay follows a path of canonical states from the real start, so that each seat keeps one name throughout.
func replay[S comparable](m model[S], path []S) (trace []string) {
	s := m.start()
	for _, want := range path {
		found := false
		m.next(s, func(t S, by step) {
			if !found && m.canonical(t) == want {
				found, s, trace = true, t, append(trace, by.String())
			}
		})
		if !found {
			panic("the model treats like seats differently")
		}
	}
	return trace
}

// reaches reports whether some path leads from s to a goal. Every step must move on, so that
// there are no cycles. known holds the answers so far.
func reaches[S comparable](m model[S], s S, goal func(S) bool, known map[S]bool) bool {
	s = m.canonical(s)
	found, asked := known[s]
	if asked {
		return found
	}
	if found = goal(s); !found {
		m.next(s, func(t S, _ step) { found = found || reaches(m, t, goal, known) })
	}
	known[s] = found
	return found
}

// states is a set that keeps its order. It takes under half the memory of a map beside a queue.
type states[S comparable] struct {
	seed   maphash.Seed
	slots  []uint32 // open addressing: a node's index plus one
	blocks []*[blockSize]node[S]
	len    uint32
}

const blockSize = 1 << 10

type node[S comparable] struct {
	state        S
	parent, hash uint32
}

func newStates[S comparable]() *states[S] {
	return &states[S]{seed: maphash.MakeSeed(), slots: make([]uint32, blockSize)}
}

func (s *states[S]) at(i uint32) *node[S] { return &s.blocks[i/blockSize][i%blockSize] }

// slot returns the one that holds a state, or else the empty one where it belongs.
func (s *states[S]) slot(state *S, hash uint32) *uint32 {
	for i := hash; ; i++ {
		slot := &s.slots[i&uint32(len(s.slots)-1)]
		if *slot == 0 || s.at(*slot-1).hash == hash && s.at(*slot-1).state == *state {
			return slot
		}
	}
}

func (s *states[S]) add(state S, parent uint32) {
	hash := uint32(maphash.Comparable(s.seed, state))
	slot := s.slot(&state, hash)
	if *slot != 0 {
		return
	}
	if s.len%blockSize == 0 {
		s.blocks = append(s.blocks, new([blockSize]node[S]))
	}
	*s.at(s.len) = node[S]{state, parent, hash}
	s.len++
	*slot = s.len
	if int(s.len) > len(s.slots)/2 {
		s.slots = make([]uint32, 2*len(s.slots))
		for i := range s.len {
			*s.slot(&s.at(i).state, s.at(i).hash) = i + 1
		}
	}
}

// pathTo leaves out the start.
func (s *states[S]) pathTo(i uint32) (path []S) {
	for ; i != 0; i = s.at(i).parent {
		path = append(path, s.at(i).state)
	}
	slices.Reverse(path)
	return path
}
