package sequencer

import (
	"time"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/crypto/chain"
	"keelstone.example/keelstone/proof"
)

func init() {
	wire.Register[Read]()
	wire.Register[Found]()
	wire.Register[Write]()
	wire.Register[Written]()
	wire.Register[Outbid]()
}

// Bid is a ballot, as the holders know it.
type Bid struct {
	Ballot proof.Ballot
	// Nonce differs for each sequencer, so that two which open the same ballot are not both heard.
	Nonce uint64
}

// Read asks a holder for its record, and to take none of a lower ballot from now on. The answer is Found or Outbid.
type Read struct {
	Bid
	Round uint64 // the asker's newest
	// Logged asks the leader of shard 0 for what an earlier release left in its log, too.
	Logged bool `cbor:",omitempty"`
}

// Found answers a Read, once the promise is synced.
type Found struct {
	Bid
	Record Record
	Later  []chain.Round `cbor:",omitempty"` // the holder's last few rounds, if the asker lacks any
	Logged *Record       `cbor:",omitempty"`
}

// Write asks a holder to replace its record. The answer is Written or Outbid.
type Write struct {
	Bid
	Record Record
	// Quickest is the least usual delay of the other candidates, if the sender is likely to yield for lagging behind that.
	// Otherwise it is zero: when a sequencer fails, a successor that comes soon is worth more than a quick one.
	Quickest time.Duration
}

// Written answers a Write, once that record or a later one is synced.
type Written struct {
	Bid
	Serial uint64
	// Fit says that the holder could take over, and the rest how slow it would be: see Host.
	Fit               bool
	Delay, UsualDelay time.Duration
}

// Outbid says that a holder has promised another sequencer a ballot that is at least as high.
type Outbid struct {
	Bid
	By proof.Ballot
}
