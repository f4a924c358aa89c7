package wire

import "keelstone.example/keelstone/internal/cluster/passes"

func init() {
	Register[Inquiry]()
	Register[Recognized]()
}

// Inquiry asks any replica which of up to MaxEntrySpends states have a spend that
// its shard has lately accepted. A gateway sends it for the requests that it would refuse.
type Inquiry struct {
	Tag    uint64 // that of the first request
	States []passes.Question
}

// Recognized answers an Inquiry.
type Recognized struct {
	Tag    uint64
	Places []int // in Inquiry.States, rising
	// Behind says that the replica has stopped reading its log until it has caught up, so others may be accepted too.
	Behind bool `cbor:",omitempty"`
}

// Answer returns the answer to m.
func (m *Inquiry) Answer(accepted func(passes.Question) bool) *Recognized {
	answer := &Recognized{Tag: m.Tag}
	for place, q := range m.States[:min(len(m.States), MaxEntrySpends)] {
		if accepted(q) {
			answer.Places = append(answer.Places, place)
		}
	}
	return answer
}
