# A repeated `rotate` evicted a second replica before the first had a successor

**Found by** the tester of the operator's tools (a model).

**How it showed.** The command was interrupted while it waited for a person to start a new folder. Run again, it evicted the next replica, and the shard stopped.

**Cause.** That wait was a step at the end of one eviction, and so was not repeated. The next eviction took a replica that is down as caught up. **Fix, test and cost** are those of [the rule's first bug](rotate-shuts-out-every-copy.md). The new rule looks only at the present, so there is no step to resume.
