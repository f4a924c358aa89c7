package wire

import "keelstone.example/keelstone/internal/cluster/roster"

func init() {
	Register[InstancesRequest]()
	Register[Instances]()
}

// InstancesRequest asks a replica which moves of certifiers it knows of.
type InstancesRequest struct {
	Nonce uint64 // differs at each start, so that an old answer does not count
}

// Instances answers an InstancesRequest.
type Instances struct {
	Nonce  uint64
	BySeat [roster.Seats]uint64
	Roster uint64 // the version of the sender's
	// Sure says that it has run since before a round that it saw certified, so its roster has not gone back.
	Sure bool
}

// Answer returns the answer of a node that has stored this roster.
func (m *InstancesRequest) Answer(stored *roster.Roster, sure bool) *Instances {
	return &Instances{m.Nonce, stored.Instances(), stored.Version, sure}
}
