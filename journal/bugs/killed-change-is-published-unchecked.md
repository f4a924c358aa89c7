# A killed change was published later, unchecked, and lost accepted spends

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** `move` of a silent replica is killed before any node has its roster, and the replica comes back. Later a second replica is rebooting when the third is lost. `replace` first publishes the old move, which shuts out the only copy of the last accepted spends. In the same way, `replace` of a lost site first retired a healthy one, and rounds stopped for good.

**Cause.** A change was checked when it was planned. Every later command carried it through, however old it was.

**Fix.** A change that shuts a node out keeps the survey that allowed it, until a node has its roster. A later command first shows the nodes only the roster from before. It carries the change on if one has taken it, or if all that were caught up still are, and none that it shuts out is back. Otherwise, once four certifiers show the earlier roster, it signs that again under a later version. A change that was never shown is just forgotten.

**Tests.** `TestAKilledChangeThatNoNodeTookShutsOutNoReplicaThatIsBack` and `…ThatIsNowNeeded`. Both failed without it.

**Cost.** One more round of calls after such a kill, and a skipped version. A leaving node that alone took the roster stays stopped, until its command is run again. A silent node that took it must be replaced.

**What failed.** The fix's tester (a model) found two faults. Asking for five certifiers blocked `--cancel`, which brings the fifth back. And `certifier replace` was left out, so a killed one later stopped the rounds. Each now has a test that failed.

**Rejected.** Publishing before the wait for silent nodes only narrows the gap. Refusing until the old change is safe again would block the repair of the second loss.

## With no record, or nobody to ask

The fix left two cases, which its author (a model) listed. An earlier release's change has no survey. And no node answers a rotation whose old key is lost.

**Fix.** With no survey, the roster from before is inferred from the change's record, and every node counts as needed. A rotation asks again once five certifiers have the new key. If three still list a replica or seat that the change shuts out, it is called off.

A rotation's own step that takes a name from a thief's replica had the same fault, and now keeps its survey too.

**Tests.** `TestAKilledRotationShutsOutNoStrangerThatIsNowNeeded`, four more cases of `…ShutsOutNoReplicaThatIsBack`, and `TestARotationOnManyMachinesCallsOffAKilledChangeThatNoNodeTook`. All failed before.

**Cost.** Such a change is called off more readily, and must then be run again. An earlier release kept no replaced gateway's URL, so the command says to check it. Nodes log one warning when they are asked with no roster.

**What failed.** Asking with an empty request, which the transport takes for a heartbeat.

## A replica that has already retired

**Open. Found by** the tester of the rotation's check (a model), on real processes. A `move` was killed once the old replica had its roster, and `operator rotate` followed before gossip had brought that to five certifiers. The rotation asks only the certifiers, so it called the move off, and ended well with that replica stopped. Starting its old folder mends it.

There was no time for a fix. Two tries at a test on the simulated clock did not show it. The tests of changes that no node took now kill the command a step earlier, so they do not cover this moment.
