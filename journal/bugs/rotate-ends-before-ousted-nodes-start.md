# `rotate` ended before some nodes that a thief had stopped could start

**Found by** CI, on work that was not released, where a thief could call off a split. The fixer (a model) then looked for the same race here.

**How it showed.** `rotate` sometimes listed such a node as `missing`, as it raced the next scan of `keelstone up`. That trigger does not exist here, but two others do: a thief gives a certifier's name to a new key, or drops a gateway or a checker from the roster.

**Cause.** `rotate` waited only for nodes whose names a stranger's entry had taken, and left out certifiers with a new key. It listed the ways to stop a node, and missed some.

**Fix.** It waits for each of the operator's nodes that three certifiers' rosters do not list. That is the test by which a node stops.

**Test.** `TestARotationWaitsForEveryNodeThatAThiefHasStopped` starts the node two simulated seconds late. Both cases failed before.

**Cost.** If such a node's folder is lost, the rotation takes 20 s longer, as it already did for the other nodes.
