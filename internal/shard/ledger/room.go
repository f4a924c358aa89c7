package ledger

import (
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/internal/shard/meters"
)

// Room returns the weight of uncertified spends that memory, disk and the tree allowed
// when they were last measured. It is zero if the replica is full.
func (l *Ledger) Room() int { return l.room.Backlog }

// OverlayRoom returns how many more leaves memory allows the overlays.
func (l *Ledger) OverlayRoom() int {
	room := l.room.Overlays
	for _, o := range l.overlays {
		room -= len(o.Leaves())
	}
	return room
}

// MeasureRoom brings Room up to date.
func (l *Ledger) MeasureRoom() {
	l.room = flow.Room{}
	if !l.Loaded() {
		return
	}
	memory := l.tree.MemoryBytes() + l.store.MemoryBytes()
	free, err := l.env.FS.Free()
	meters.MemoryBytes.Set(float64(memory))
	meters.FreeBytes.Set(float64(free))
	if err != nil || l.upkeep.diskFull {
		free = 0
	}
	l.upkeep.giveBack = l.upkeep.giveBack || flow.SpareDisk(free) < 0
	l.room = flow.RoomFor(l.cfg.MemoryCap, memory, free)
	if l.tree.Full() {
		l.room.Backlog = 0
	}
}

// TreeBytes returns the memory that the tree takes.
func (l *Ledger) TreeBytes() int64 { return l.tree.MemoryBytes() }
