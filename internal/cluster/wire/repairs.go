package wire

import "time"

// Repairs is what one seat makes of the replicas that are being replaced, or need to be.
type Repairs struct {
	// Places lists the first few whose holders are silent, or that have or want a learner.
	Places []Repair `cbor:",omitempty"`
	// Spareless lists the shards in which some replica could not be replaced now. It is empty if no machine has joined.
	Spareless []uint16 `cbor:",omitempty"`
}

// Repair is about one place in a shard.
type Repair struct {
	Shard uint16
	Index uint8
	Stage RepairStage
	// Silent is how long its holder has been.
	Silent time.Duration `cbor:",omitempty"`
}

// RepairStage is how far a repair has come, or what holds it up.
type RepairStage uint8

// The stages.
const (
	AwaitsSilence  RepairStage = iota + 1 // its holder has not been silent for long enough
	AwaitsTurn                            // the shard has another learner, or must be recovered or split first
	AwaitsSpare                           // no machine can take it
	AwaitsLearner                         // which is copying
	AwaitsOnlyCopy                        // no replica that stays holds the seat's mark
	AwaitsMajority                        // the shard cannot do without the holder
	AwaitsArchive                         // the holder may have spends that the archive lacks
	AwaitsSeats                           // this seat agrees to the next step
)
