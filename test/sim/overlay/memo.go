package overlay

import _ "embed"

//go:embed testdata/sigcheck_memo.go
var sigcheckMemo string

// Memo makes a seed cheaper by remembering the verdicts on batches of signatures, as package
// simloop does for single ones. A simulation's nodes share one process, and would each check the
// same spends. Every input is still checked once by the real code, so a run's trace does not change.
var Memo = []Edit{
	{File: "internal/crypto/sigcheck/simulation_memo.go", New: sigcheckMemo},
	{File: "internal/crypto/sigcheck/sigcheck.go", Old: "func SpendsGivenXs(", New: "func spendsAfresh("},
	{File: "internal/crypto/sigcheck/sigcheck.go", Old: "func SpendsFindingXs(", New: "func findXsAfresh("},
	{File: "internal/crypto/sigcheck/messages.go", Old: "func Messages(", New: "func messagesAfresh("},
}
