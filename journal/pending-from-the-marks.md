# A replica asks the seats before it says "not pending"

The question has since moved [into the gateway's poll](marks-in-the-poll.md).

**Problem.** A replica took `pending` from its own marked log, which a follower has later than the client has its acceptance, and a replica that is cut off
[may never have](bugs/unspent-without-pending.md). The simulation counted the misses.

**Design.** Five seats note a spend's mark and its deadline before it is accepted. So a replica that is about to say *unspent* and not pending sends the seats a `Survey`, and waits
until five answers name nothing beyond its log. That is the argument that [confirms a round](confirmed-lookups.md), and liars are left out in the same way.
Spent and pending states do not wait. The tags in memory tell most unspent states from spent ones, so a waiting lookup is still proved only once.

| Considered, and not built | Why not |
|---|---|
| Ask the leader for its index, as Raft's reads do | Two round trips. A shard with no leader gives no *unspent* at all, and followers on old disks can confirm a deposed leader |
| Put the marks in the gateway's poll, which costs no message | Under load the marks are nearly always past the log from which the proof was made, so each *unspent* would be proved twice. Polling first would delay spent states |
| Say `pending` when in doubt | With two of three replicas dead, every voucher of the shard would look pending |
| Read unmarked entries too | It narrows the gap and does not close it |

**A lone survivor.** If it missed the last entries, nobody will send them. The seats also name the last deadline that they have noted, and once rounds pass that, nothing
there is pending. So it refuses *unspent* for at most ten rounds. A seat that has restarted since [takes ten rounds from then](bugs/restarted-seats-leave-a-survivor-no-unspent.md).

**Cost.** A replica sends at most 50 surveys a second, and only while it has such lookups. They are not signed, and wait for no sync. On the simulated clock, with a lookup
every 7 ms at one follower, from a gateway's sending to its having the proof:

| Each link | Spends | Before: median, p99 | After |
|---|---|---|---|
| 0.1 ms | None | 0.7, 1.2 ms | 12, 22 ms |
| 0.1 ms | 430 a second | 0.7, 1.2 ms | 12, 23 ms |
| 15 ms | None | 30, 31 ms | 72, 91 ms |
| 15 ms | 430 a second | 30, 31 ms | 86, 95 ms |

The gateway's own poll runs meanwhile, and takes up to 20 ms and a round trip. So in one building a client waits little longer, and across sites about 45 ms.

**What remains.** A mirror knows of no pending spend. Proofs that the seats carry were left out too, which was [a bug](bugs/rivals-gateway-says-not-pending.md).
