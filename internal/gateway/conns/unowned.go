package conns

import (
	"container/heap"
	"container/list"
	"net/netip"
)

// unowned holds the connections that no token owns, in the order in which to drop
// them: the oldest of the address that holds the most. So a flood pushes out its
// own connections. A client that shares its address, as behind a proxy, has until
// the flood has replaced them all to show its token. The zero value is empty.
type unowned struct {
	bytes     int64
	strangers int64 // of those bytes, for connections that have never shown a token
	byAddress map[netip.Addr]*addressGroup
	groups    groupHeap
}

// addressGroup is the unowned connections of one address.
type addressGroup struct {
	members list.List // of *Conn, oldest first
	bytes   int64
	index   int // in the heap
}

func (c *addressGroup) oldest() *Conn { return c.members.Front().Value.(*Conn) }

// add takes in a connection, which weighs nothing yet.
func (s *unowned) add(c *Conn) {
	if known := s.byAddress[c.address]; known != nil {
		c.place = known.members.PushBack(c)
		return
	}
	if s.byAddress == nil {
		s.byAddress = map[netip.Addr]*addressGroup{}
	}
	fresh := &addressGroup{}
	c.place = fresh.members.PushBack(c)
	s.byAddress[c.address] = fresh
	heap.Push(&s.groups, fresh)
}

// weigh sets the bytes that c counts for, if it is unowned.
func (s *unowned) weigh(c *Conn, weight int64) {
	if c.place == nil {
		return
	}
	its := s.byAddress[c.address]
	its.bytes += weight - c.weight
	s.bytes += weight - c.weight
	if !c.known {
		s.strangers += weight - c.weight
	}
	c.weight = weight
	heap.Fix(&s.groups, its.index)
}

// remove takes c out, if it is unowned.
func (s *unowned) remove(c *Conn) {
	if c.place == nil {
		return
	}
	s.weigh(c, 0)
	its := s.byAddress[c.address]
	if its.members.Len() == 1 {
		heap.Remove(&s.groups, its.index)
		delete(s.byAddress, c.address)
	} else {
		its.members.Remove(c.place)
		heap.Fix(&s.groups, its.index)
	}
	c.place = nil
}

// nextToDrop returns the next to drop. There must be one.
func (s *unowned) nextToDrop() *Conn { return s.groups[0].oldest() }

// groupHeap has the heaviest group on top, and of equals the one that came first.
type groupHeap []*addressGroup

func (h groupHeap) Len() int { return len(h) }

func (h groupHeap) Less(i, j int) bool {
	if h[i].bytes != h[j].bytes {
		return h[i].bytes > h[j].bytes
	}
	return h[i].oldest().born < h[j].oldest().born
}

func (h groupHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *groupHeap) Push(item any) {
	c := item.(*addressGroup)
	c.index = len(*h)
	*h = append(*h, c)
}

func (h *groupHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
