# Replicas that `recover` gave up can certify a rival

**Open. Found by** the tester of the record's quorums (a model), on real processes. The sixth release has it too.

**How it shows.** A shard's replicas and two honest seats are cut off, and `recover` succeeds beside two liars. One of its honest seats is then restored from an earlier backup, behind the cut. That side certifies a rival.

**Cause.** Only that seat's roster fenced the old replicas.

**Fix and test.** None yet. One idea is to ask for the operator's word when fewer than seven seats answer.
