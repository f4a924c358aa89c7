# A recovered shard's old leader refused a certified spend

**Found by** the core's tester, a model.

**How it showed.** A site with a shard's replicas and one gateway was cut off, and stayed up. The operator recovered the shard elsewhere, and a spend was
certified there. Sent again at the old site, it was *refused* with `not_logged`, for as long as the cut lasted.

**Cause.** The fix for [a deposed leader](bug-deposed-leader-refuses-an-accepted-spend.md) asks the followers whether there is a successor. An election needs
them, but a recovery does not.

**Fix.** A recovery needs five certifiers who have heard no mark of the shard for 20 rounds. Any five include one of any three. So a leader vouches for
a refusal only while three certifiers have noted a mark that it sent within that time. Otherwise it refuses as *no quorum* without `not_logged`.

**Not taken.** Asking for five, which would hold against two liars, would make every spend *unknown* after 20 s with three certifiers down. The brief wants those refused.

**Test.** `TestALeaderWhoseShardMayHaveBeenRestartedDoesNotVouchForARefusal` failed before. The tester's script now gets *unknown*.

**Cost.** Once five or more certifiers have been away for 20 rounds, new spends are still turned away, but a client that has not said that they are new
calls them *unknown*. To the leader, that outage looks the same as the cut above.

**Left.** Two liars could note the old leader's marks and agree to the recovery too, while one honest certifier is cut off with the old site. So could one liar, with two cut off.
A certifier that is cut off is not faulty, so this is within the assumptions, and the README lists it as open. It was found by reading, and has no test.
