# A node that was shut out while it was down or starting ran on

**Found by** an earlier tester or fixer (a model), as a lead.

**How it showed.** On real processes, a gateway and a replica were stopped, removed or moved, and started from their old folders. Both ran on, logging `bad certificate`. They held their ports, and on one machine a `move` would end with "the old node is still running". No peer took anything from them.

**Cause.** The operator shows a leaving node the roster once. After that every peer refuses its key, so gossip cannot reach it.

**Fix.** A node that is refused already calls again to show its roster, in case the peer's is old. If that key is one that the peer's roster has retired, the peer now shows its own roster instead. The node checks it as any other, stores it, and stops.

The answer has no certified round, though an introduction does. A rotation asks the replicas that a thief has shut out how far they had come, and a later round would make the thief's replicas seem never to have served.

**Not chosen.** Having the operator repeat its call, which helps only while the command runs.

**Test.** `TestANodeThatMissedBeingShutOutStops`, for each role. It failed before.

**Cost.** Such calls share the strangers' limit. A node that has missed a rotation as well cannot verify the answer, and [takes three seats' word](replaced-nodes-run-on-after-a-rotation.md).

## The fix showed every later roster

Whoever held a retired key could go on reading names, addresses and the archive's place. The fix's author listed that as its cost.

**Fix.** A peer shows its roster only while that is the very one which retired the key, and it saw the change. Otherwise it shows the version and the operator's public keys, and the node stops once three sitting certifiers do so.

**Tests.** `TestARetiredKeyLearnsOfNoLaterChange` failed before. `TestANodeThatMissedBeingShutOutAndALaterChangeStops` holds the first fix.

**Cost.** Such a node stops a second or two later, and stores nothing, so it asks at each start. If it can reach fewer than three of the certifiers that it knows, it runs on, and no peer takes anything from it.
