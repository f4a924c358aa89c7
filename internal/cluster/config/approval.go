package config

import (
	"fmt"

	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/internal/sys/disk"
)

// Approval is what one of a certifier's files approves. The zero Approval stands for no file.
type Approval[T any] struct {
	Value T
	Filed bool
	// Serial orders a certifier's approvals of one kind. Those of earlier releases may have none.
	Serial int64
}

// withdrawn returns what this folder's data shows the seat to have withdrawn. The node enforces that, also if it cannot be read here.
func (f *Folder) withdrawn() floors.Set {
	set, _ := floors.Stored(disk.ReadOnlyOS(f.Path(DataDir)), f.PublicKey)
	return set
}

// floor returns the least serial that still counts.
func (f *Folder) floor(kind floors.Kind) int64 { return f.withdrawn().Floors[kind].Serial }

// nextSerial numbers an approval that replaces the folder's present one.
func (f *Folder) nextSerial(kind floors.Kind, present int64) int64 {
	return floors.SerialAfter(max(present, f.floor(kind)))
}

// appendSerial leaves the message of an approval that has no serial as earlier releases signed it.
func appendSerial(message []byte, serial int64) []byte {
	if serial == 0 {
		return message
	}
	return fmt.Appendf(message, "#%d", serial)
}
