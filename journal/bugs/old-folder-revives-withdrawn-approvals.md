# An old copy of a certifier's folder brought back withdrawn approvals

**Found by** a model that listed what the journal admits: [a checker's key](old-checkers-file-revives-withdrawn-key.md) and [a quorum start](../starting-on-a-quorum.md). A reading of all that the folder holds added consent to a new committee.

**How it showed.** Approve all three, copy the folder, withdraw them, and put the copy back. The seat licensed the withdrawn key again, and approved the other two.

**Cause.** Only the folder knew of a withdrawal. Backups leave these files out, but a plain copy does not.

**Fix** (`cluster/floors`). Each approval has a signed serial. A seat signs the least that still counts, and tells its peers, which store it. They return it with their locks and marks, so the seat has it before it votes, licenses or becomes intact. An older approval then counts for nothing, and the log says so. The next `checker approve` starts from an empty list, or it would sign the withdrawn key again.

**A hole in the first fix,** found by its tester (a model). Consent from an earlier release has no serial, so deleting it raised no floor, and old copies got the withdrawn key seated. It now counts as the first serial: `TestADeletedApprovalStaysWithdrawnThoughItHasNoSerial`.

**A second hole,** found by the tester of the operator's tools (a model). A quorum start that was withdrawn before the upgrade came back, as neither file had a serial. Such a withdrawal now outranks such an approval: `TestAQuorumStartThatWasWithdrawnBeforeAnUpgradeStaysWithdrawn`. Nothing orders two such consents, or two lists of checkers from before the sixth release, so the changelog says to destroy older copies.

**Not taken.** Voiding every approval on copied data. A network that is moved to new machines would lose all its checkers.

**What else the folder remembers.**

| File | If it goes back |
|---|---|
| `moves.json`, and the roster's instances | [Fixed apart](restored-approver-revives-a-moved-certifier.md) |
| `admitted.json` | It names one instance, and a later move shuts that out by the lease |
| `operator.json` | Three certifiers tell the node that the key is gone, and five must say that it stands before it takes a roster |
| `data/forked`, `data/witnessed` | Peers repeat the first every second. The second comes again from a client |

**Tests.** `TestAnOldFolderBringsBackNoWithdrawnApproval` on whole nodes, `TestAnOldFolderNeverLicensesAWithdrawnChecker` and `TestLiarsWithdrawNoApproval`.

**Cost.** One small file, and 42 small messages a second in the committee, both only once something is approved. Two files gain an optional serial, and an earlier release takes such a file for no approval. A seat whose list is void checks for itself until its operator approves again.

**What remains.** A withdrawal that no peer heard of, because the seat never ran after it, or ran an earlier release. If only some heard, and the seat first catches up from others, the old approval holds until one of them is in reach. Neither can be fixed: every byte in the seat's reach is then as if nothing had been withdrawn, and to wait for all six peers would let one stop it.
