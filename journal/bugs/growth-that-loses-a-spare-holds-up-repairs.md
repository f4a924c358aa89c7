# A growth that loses a spare holds up repairs

**Open.** Found by a developer (a model), while fixing [the growth with one spare](growth-with-one-spare-took-it-from-repairs.md).

**How it shows.** A growth has its two spares, and one is down. The other's learner waits for a partner. A replica that then dies is not repaired, until someone adds a machine or calls the growth off. `status` says that the repair is blocked.

**Cause.** No repair may use a machine that has a learner of the shard, and the seats drop a learner only if it is stuck, needless or being drained.

**A fix to try.** Let the seats drop a growth's learner that has no partner, if a silent replica has no spare and could use that machine. It is a new rule for a step, so it needs a simulation that shows that the growth does not take the machine back first.

**Test.** `test/known/growth-that-loses-a-spare-holds-up-repairs.py`.
