package wire

func init() {
	Register[Inherited]()
	Register[Lacking]()
}

// Inherited is a new leader's question to each seat: which entries of earlier terms does it lack?
// They lie after one log index, and up to another.
type Inherited struct{ Term, After, UpTo uint64 }

// Lacking answers an Inherited. It binds nothing: a seat can still ask for any entry that a step names.
type Lacking struct {
	Term    uint64
	Entries []uint64 // log indexes
}
