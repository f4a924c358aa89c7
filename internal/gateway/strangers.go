package gateway

import (
	"container/heap"
	"container/list"
	"net/netip"
)

// strangers are the connections that no token owns, in the order in which to drop
// them: the oldest of the address that holds the most. So a flood pushes out its
// own connections. A client that shares its address, as behind a proxy, has until
// the flood has replaced them all to show its token. The zero value is empty.
type strangers struct {
	bytes     int64
	byAddress map[netip.Addr]*crowd
	crowds    crowdHeap
}

// crowd is the strangers of one address.
type crowd struct {
	members list.List // of *connection, oldest first
	bytes   int64
	index   int // in the heap
}

func (c *crowd) oldest() *connection { return c.members.Front().Value.(*connection) }

// add takes in a connection, which weighs nothing yet.
func (s *strangers) add(c *connection) {
	if known := s.byAddress[c.address]; known != nil {
		c.place = known.members.PushBack(c)
		return
	}
	if s.byAddress == nil {
		s.byAddress = map[netip.Addr]*crowd{}
	}
	fresh := &crowd{}
	c.place = fresh.members.PushBack(c)
	s.byAddress[c.address] = fresh
	heap.Push(&s.crowds, fresh)
}

// weigh sets the bytes that c counts for, if it is a stranger.
func (s *strangers) weigh(c *connection, weight int64) {
	if c.place == nil {
		return
	}
	its := s.byAddress[c.address]
	its.bytes += weight - c.weight
	s.bytes += weight - c.weight
	c.weight = weight
	heap.Fix(&s.crowds, its.index)
}

// remove takes c out, if it is a stranger.
func (s *strangers) remove(c *connection) {
	if c.place == nil {
		return
	}
	s.weigh(c, 0)
	its := s.byAddress[c.address]
	if its.members.Len() == 1 {
		heap.Remove(&s.crowds, its.index)
		delete(s.byAddress, c.address)
	} else {
		its.members.Remove(c.place)
		heap.Fix(&s.crowds, its.index)
	}
	c.place = nil
}

// mostDispensable returns the next to drop. There must be one.
func (s *strangers) mostDispensable() *connection { return s.crowds[0].oldest() }

// crowdHeap has the heaviest crowd on top, and of equals the one that came first.
type crowdHeap []*crowd

func (h crowdHeap) Len() int { return len(h) }

func (h crowdHeap) Less(i, j int) bool {
	if h[i].bytes != h[j].bytes {
		return h[i].bytes > h[j].bytes
	}
	return h[i].oldest().born < h[j].oldest().born
}

func (h crowdHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *crowdHeap) Push(item any) {
	c := item.(*crowd)
	c.index = len(*h)
	*h = append(*h, c)
}

func (h *crowdHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
