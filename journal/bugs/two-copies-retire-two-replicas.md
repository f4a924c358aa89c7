# Two copies of the operator's folder retire two replicas at once

**Open. Found by** the tester of the operator's tools (a model), on real processes, in five runs of seven.

**How it shows.** Two `move`s of different replicas begin within a quarter of a second, from two copies of the folder. Both sign one version. Both old replicas stop for good, and rounds stop until a new one runs.

**Cause.** A leaving node is shown the roster first, so that it can yield the lead, and stores it on no certifier's word. Nothing settles two rosters of one version.

**Not tried.** A leaving node could yield at once, and retire only when the certifiers have the roster. They could still split between the two, so a whole fix needs them to agree on each roster.

**Test.** `TestOpenARosterThatTheNetworkNeverTakesRetiresNoReplica` is expected to fail.
