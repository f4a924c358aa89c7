package shardtest

import (
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/disk"
)

// SeatData is a certifier.Standing that a test sets. It outlasts a restart, as the marks in a data folder do.
type SeatData struct {
	Doubtful bool
	// Word is what the seat's operator has told it to go on without. If it is not empty, the seat is excused.
	Word []string
	// Stamped, if set, is called as the data is marked intact.
	Stamped func()
	// ReadOnly makes every mark fail.
	ReadOnly bool
}

// Intact implements certifier.Standing.
func (d *SeatData) Intact() bool { return !d.Doubtful }

// Excused implements certifier.Standing.
func (d *SeatData) Excused() bool { return len(d.Word) > 0 }

// Waived implements certifier.Standing.
func (d *SeatData) Waived() []string { return d.Word }

// MarkIntact implements certifier.Standing.
func (d *SeatData) MarkIntact() bool {
	if d.Doubtful = d.Doubtful && d.ReadOnly; !d.ReadOnly && d.Stamped != nil {
		d.Stamped()
	}
	return !d.ReadOnly
}

// MarkDoubtful implements certifier.Standing.
func (d *SeatData) MarkDoubtful() bool {
	if !d.ReadOnly {
		d.Doubtful, d.Word = true, nil
	}
	return !d.ReadOnly
}

// Restore starts the seat's machine on a backup, or on an empty disk if that is nil. The seat knows it.
func (d *SeatData) Restore(n *simloop.Node, backup *disk.Mem) {
	if n.Crash(); backup == nil {
		backup = disk.NewMem()
	}
	n.Disk, d.Doubtful, d.Word = backup, true, nil
	n.Restart()
}
