# Two copies of the operator's folder retire two replicas at once

**Found by** the tester of the operator's tools (a model), on real processes, in five runs of seven.

**How it shows.** Two `move`s of different replicas begin within a quarter of a second, from two copies of the folder. Both sign one version. Both old replicas stop for good, and rounds stop until a new one runs.

**Cause.** A leaving node is shown the roster first, so that it can yield the lead, and stores it on no certifier's word. Nothing settles two rosters of one version.

**Fix.** A new roster goes first to one certifier, the first that answers. If that has another of the same version, the command takes its change back, and says to run it again.

**Tests.** `TestOfTwoCopiesThatSignOneVersionOnlyOneRetiresAReplica` failed before. So did `TestARosterThatTheNetworkNeverTakesRetiresNoReplica`, which now allows the replica to retire once that certifier has the roster. Tests of changes that no node took now kill the command one step earlier.

**Cost.** One more call for each change.

**Overtaken twice.** The tester of that fix (a model) stalled a `move` while another copy made two changes. It was not called off, as the versions differed, and its folder kept a roster that no node takes. A later roster that cannot follow this one now calls it off too. `TestAChangeThatAnotherCopyOvertakesTwiceIsCalledOff` failed before.

**Still open.** This is no agreement. The race is as before if that certifier lies, or the two copies do not reach the same one first. That tester showed the second case with no fault, as a command that replaces the first certifier asks the next. Closing it needs the certifiers to vote on each roster, which changes the protocol. `TestOpenNoReplicaRetiresOnTheWordOfOneCertifier` is expected to fail.
