package wire

import "keelstone.example/keelstone/internal/cluster/roster"

func init() {
	Register[MachineQuery]()
	Register[MachineReport]()
}

// MachineQuery asks a machine's service, which is Machine.Service in the roster, for a MachineReport.
type MachineQuery struct{}

// MachineReport is a machine's word on itself. Only its offers can be checked.
type MachineReport struct {
	// Version is that of its roster.
	Version uint64
	// Offers are for the roster after that one. There are none if it can take no node.
	Offers []roster.Offer `cbor:",omitempty"`
	// Running names the nodes whose processes run.
	Running []string `cbor:",omitempty"`
	// FreeBytes is the room on the disk that holds its nodes' folders.
	FreeBytes uint64
	// Problems says what keeps it from running any node that the roster gives it.
	Problems []string `cbor:",omitempty"`
}
