# Replaced nodes ran on if they had missed a rotation

**Found by** the tester (a model) of sites. [An earlier fix](node-that-missed-its-retirement-runs-on.md) had listed it as a cost.

**How it showed.** A site was replaced, the operator's keys were rotated, and the old machines came back. Their nodes were refused and signed nothing, but never stopped.

**Cause.** Peers show such a node the roster that retires it, which it cannot verify under the old key.

**Fix.** Anyone can send such a roster, so it only makes the node ask the certifiers itself. It stops if three sitting ones show a roster that has replaced its operator's key and has no place for it. One of three is honest. It stores nothing, so `up` now starts a retired node again only if its roster or its operator's key has changed.

**Test.** `TestReplacedNodesStopThoughTheyHaveMissedARotation` failed before.

**Cost.** A stranger can make a node dial each certifier once a second. A node that can reach fewer than three of the sitting certifiers that it knows still runs on, and is refused.
