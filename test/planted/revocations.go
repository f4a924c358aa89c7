package main

const (
	revocationsFile = "internal/cluster/floors/revocations.go"
	mergeFile       = "internal/cluster/config/checkers_merge.go"
)

func init() { bugs = append(bugs, revocationBugs...) }

// revocationBugs let a checker's revoked key count again.
var revocationBugs = []bug{
	plant("peers-keep-no-revocations", "internal/cluster/floors/floors.go", `b.takeRevocations(seat, set.Revoked, most)`, ``).
		by("internal/certifier", "TestAnOldFolderNeverLicensesAWithdrawnChecker"),
	plant("revocations-unsigned", revocationsFile, `named && seat.Verify(r.Statement(network), r.Signature)`, `named`).
		by("internal/certifier", "TestLiarsWithdrawNoApproval"),
	plant("dropped-revocation-revives-a-key", revocationsFile, `if len(revoked) == MaxRevocations {`, `if false {`).
		by("internal/cluster/floors", "TestRevocationsAddUpInAnyOrderAndDroppingOneRevivesNoKey"),
	plant("withdrawal-misses-an-unseen-key", revocationsFile, ` || r.Checker == name && a.Serial < r.Serial`, ``).
		by("internal/cluster/config", "TestAWithdrawalThatOnlyThePeersKnowEndsAKeyThatItNeverSaw"),
	plant("withdrawal-goes-by-the-clocks", mergeFile, `!listed || replaced || `, `!listed || replaced || ours.Serial >= r.Serial || `).
		by("internal/cluster/config", "TestAWithdrawalEndsAKeyThatItsCopyNeverSawWhateverTheClocks"),
	plant("dispute-revokes-nothing", mergeFile, `case rival && theirs.Serial <= ours.Serial:`, `case false:`).
		by("internal/cli", "TestARevocationByDisputeOutranksAnAmendedOldList"),
}
