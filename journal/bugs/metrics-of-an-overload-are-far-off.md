# The metrics of an overload are far off

**Open. Found by** a model that used the fourth release.

**How it shows.** A gateway counted 52,542 of 735,000 refusals, and `admit_rate` showed 714,000 a second on a network that served 62,500.

**Cause of the refusals.** A client holds back up to 63 of 64 requests from a busy gateway, and reports them as refused (`internal/client/machine/throttle.go`). The gateway never sees those. In one run with a counter added to the client, 354,869 were refused, about 289,000 ended as held back, and the gateway counted 154,923. The last two add up to more than the first, which was not traced: the gateway counts tries, not requests.

**Cause of the rate,** from reading. `admit_rate` is the leader's ceiling, which rests on its best step. It falls only when the shard itself is late or short of room, so it knows nothing of a gateway that is the bottleneck. In that run it was 84,696, with 44,735 served.

**Why neither is fixed.** To count what clients hold back, they would have to report it in a new message, which any of them could falsify. The ceiling is what admission acts on, so lowering it changes admission, and showing the served rate under its name would hide it. No code was changed.

**Test.** The script `metrics-of-an-overload-are-far-off` (aac17cea) allows each a factor of two, and is expected to fail.
