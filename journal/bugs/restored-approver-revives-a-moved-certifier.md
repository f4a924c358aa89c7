# A restored approver gave a moved certifier's old instance its lease back

**Found by** a tester of the journal's admitted limits (a model). [The design](../moving-a-certifier.md) had listed it as one, though the fault model allows it.

**How it showed.** A site with two honest seats was cut off, and one of them was moved. An approver was then restored from its first backup, within reach of the old site. Beside two liars the old instance had four grants again, and five seats confirmed *unspent* of a certified state.

**Cause.** A seat granted leases from its first moment, by its folder's approvals and roster alone.

**Fix** (`tenure/forgotten.go`).

- A seat on doubtful data grants nothing until five peers have granted to its roster, or four have and every candidate says that it knows of no other move. Until then its data does not become intact. Its operator's `resume --last-state` ends the wait.
- A new instance asks to be admitted only once most candidates have its roster. So the candidates' word covers every move that anyone has admitted.
- An admission counts for 20 s. Its giver may since have been restored, and have had its fifth grant from a seat that approves only later.
- A seat refuses a roster that lacks a move which its own roster has, approved or not. A restored seat gets the roster back, but never its approvals.
- The ballot file lists the roster's instances. A roster that lacks one of those is doubted in the same way, since `data/` may be a volume that outlasts its folder.

**Wrong guesses.**

- That the usual catching up would do. The old instance, the seat that missed the move and the two liars are four seats on intact data.
- That a fifth peer could always be required. Two dead seats and a wiped one would then stop the rounds. To the wiped seat, those four peers look just like the four above, so only a node outside the committee can tell them apart.
- The first draft counted grants before the committee was loaded, when seven empty keys matched seven empty grants. The package's tests passed, and the simulation's did not.

**Tests.** `TestRestoredApproversDoNotReviveAnOldInstance`, with up to all three honest approvers restored, and one test beside it for each other rule. `TestAWipedSeatHasNotRecoveredWhileItMayHaveForgottenAMove` and `TestAnOldRosterBesideIntactDataGrantsNothingOnFourPeersWord`. The simulation's theme 68 plays the tester's story, and fails on the old rule.

**Cost.**

- One optional field in the ballot file.
- Two new messages between a certifier and the candidates. The sixth release skips them, so a move waits until most candidates are upgraded.
- With two seats down, a third on doubtful data and a candidate silent, the other four lose their leases after 20 s. `status` names the candidate. That candidate's shard already stood still.
- All five admitters must be up at one time.
- If a thief of the operator's key has listed a move, seats that have taken the rotation which undoes it get no grants from those that have not. Rounds then pause until five have.

**Three gaps in that fix** were closed later. Candidates that have gone back no longer vouch (`TestRestoredReplicasDoNotVouchThatNobodyMoved`), nor do [replaced ones](given-up-replicas-certify-a-rival.md#the-first-fix-left-three-ways-open). And `resume --last-state` [leaves the guard on](true-resume-revives-a-moved-certifier.md).
