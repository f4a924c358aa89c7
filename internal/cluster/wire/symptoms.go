package wire

import "time"

func init() { Register[Symptoms]() }

// Symptoms is all that a node has found wrong for some seconds. It tells every
// gateway once a second while there is any, and once more when there is none.
type Symptoms struct{ List []Symptom }

// MaxSymptoms bounds that list. Those about the node itself come first.
const MaxSymptoms = 64

// Symptom is one measurement that is out of bounds. It blames nobody: package diagnosis does that.
type Symptom struct {
	Kind SymptomKind
	// Peer is the other end, in a symptom of a link.
	Peer   string        `cbor:",omitempty"`
	Amount time.Duration `cbor:",omitempty"`
	Detail string        `cbor:",omitempty"`
}

// SymptomKind says what was measured.
type SymptomKind uint8

// Symptoms of the node itself, and then of its links.
const (
	SlowDisk      SymptomKind = iota + 1 // its quickest sync takes the Amount
	HungDisk                             // a write or sync has been under way for the Amount
	FullDisk                             // it has too little room for new spends
	Starved                              // its work waits for the Amount to get a processor
	Stuck                                // its loop has done nothing for the Amount
	NoArchive                            // it cannot use the archive, and Detail says why
	WrongProgram                         // it cannot follow a switch, and Detail says why
	Unready                              // its Status says so
	NoRoom                               // it leads, and refuses spends as full
	Shedding                             // it is a leader or a gateway, and refuses spends as overloaded
	ShardsShort                          // the gateway refuses spends, as no shard has room for them
	LateRounds                           // the gateway's newest round closed the Amount ago
	Misconfigured                        // the gateway cannot serve, and Detail says why

	SilentPeer  // nothing has been answered for the Amount. A gateway's Detail is a Knock
	SlowPeer    // the quickest round trip takes the Amount
	FullLink    // messages wait for over a second to be sent
	LaggingSeat // an attestation has been owed for the Amount
	FalsePeer   // its votes, attestations or slices do not verify
	SkewedPeer  // its clock is ahead by the Amount, which may be negative
)

// Knock is what came of calling a silent node.
type Knock = string

// The results of a call.
const (
	KnockRefused      Knock = "refused"     // its machine is up, and nothing listens
	KnockUnreachable  Knock = "unreachable" // there was no connection
	KnockMute         Knock = "mute"        // there was a connection, and no handshake
	KnockStranger     Knock = "stranger"    // one end does not know the other's key
	KnockOtherVersion Knock = "version"     // it speaks another protocol
	KnockAnswered     Knock = "answered"
)
