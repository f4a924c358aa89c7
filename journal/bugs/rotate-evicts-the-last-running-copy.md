# `rotate` kept a thief's dead replica, and shut out the two that ran

**Found by** the tester of the operator's tools (a model).

**How it showed.** One of a thief's three replicas was down. With no `--force`, the other two were evicted in order of name, and the shard's leaves were on no listed node.

**Cause.** The dead one counted as a copy, because it was a stranger. **Fix, test and cost** are those of [the rule's first bug](rotate-shuts-out-every-copy.md): the silent one goes first, and the others wait for a ready majority.
