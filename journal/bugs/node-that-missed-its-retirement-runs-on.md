# A node that was shut out while it was down or starting ran on

**Found by** an earlier tester or fixer (a model), as a lead.

**How it showed.** On real processes, a gateway and a replica were stopped, removed or moved, and started from their old folders. Both ran on, logging `bad certificate`. They held their ports, and on one machine a `move` would end with "the old node is still running". No peer took anything from them.

**Cause.** The operator shows a leaving node the roster once. After that every peer refuses its key, so gossip cannot reach it.

**Fix.** A node that is refused already calls again to show its roster, in case the peer's is old. If that key is one that the peer's roster has retired, the peer now shows its own roster instead. The node checks it as any other, stores it, and stops.

The answer has no certified round, though an introduction does. A rotation asks the replicas that a thief has shut out how far they had come, and a later round would make the thief's replicas seem never to have served.

**Not chosen.** Having the operator repeat its call, which helps only while the command runs.

**Test.** `TestANodeThatMissedBeingShutOutStops`, for each role. It failed before.

**Cost.** Whoever holds a retired node's key can read the present roster: names, addresses, public keys and the archive's place. Such calls share the strangers' limit. A node that has missed a rotation as well cannot verify the answer, and [now takes three seats' word](replaced-nodes-run-on-after-a-rotation.md).

**Open.** `TestOpenARetiredKeyLearnsOfNoLaterChange` shows the first of those costs. Nodes would have to keep, for each retired key, the roster that retired it. That was not tried.
