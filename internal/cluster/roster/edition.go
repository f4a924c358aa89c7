package roster

import "keelstone.example/keelstone/proof"

// Edition names a roster. Only the locks that the seventh release or an earlier one stored have one.
type Edition struct {
	Operator proof.PublicKey
	Version  uint64
}
