# A cold start asked no checker

**Found by** the tester of cold starts (a model).

**How it showed.** During an outage of the archive, certifiers, replicas and the gateway went back to a snapshot. All seven checkers ran on, with the first spend on their disks, and attested its rival.

**Cause.** The list of nodes that remember rounds was written before checkers had disks. A checker also had no round to show: its brief has only a number.

**Fix.** A voter sends each new round to its checkers, which verify and store it as a gateway does, with the same code. A cold start asks every node in the roster, so no role can be left out again.

I first thought of reading the kept spends. But those are attested, not certified, so after every power cut they reach past the newest round, and prove nothing.

**Test.** `TestACheckerRemembersItsVotersRound`.

**Cost.** A checker gets about 9 KB, and makes one more sync, each round. A dead checker now holds a full stop, as a dead gateway does.
