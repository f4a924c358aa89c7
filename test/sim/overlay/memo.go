package overlay

import _ "embed"

var (
	//go:embed testdata/proof_memo.go
	proofMemo string
	//go:embed testdata/sigcheck_memo.go
	sigcheckMemo string
)

// Memo makes a seed cheaper by remembering the results of four pure functions.
// A simulation's nodes share one process, and would each check the same
// signature or hash the same roots. Every input is still checked once by the
// real code, so a run's trace does not change.
var Memo = []Edit{
	{File: "proof/simulation_memo.go", New: proofMemo},
	{File: "proof/signature.go", Old: "func (k PublicKey) Verify(", New: "func (k PublicKey) verifyAfresh("},
	{File: "proof/tree.go", Old: "func (r *Roots) Root(", New: "func (r *Roots) rootAfresh("},
	{File: "internal/crypto/sigcheck/simulation_memo.go", New: sigcheckMemo},
	{File: "internal/crypto/sigcheck/sigcheck.go", Old: "func Spends(", New: "func spendsAfresh("},
	{File: "internal/crypto/sigcheck/messages.go", Old: "func Messages(", New: "func messagesAfresh("},
}
