# The metrics of an overload are far off

**Fixed. Found by** a model that used the fourth release.

**How it shows.** A gateway counted 52,542 of 735,000 refusals, and `admit_rate` showed 714,000 a second on a network that served 62,500.

**Cause of the refusals.** A client holds back up to 63 of 64 requests from a busy gateway, and reports them as refused (`internal/client/machine/throttle.go`). The gateway never sees those. In one run with a counter added to the client, 354,869 were refused, about 289,000 ended as held back, and the gateway counted 154,923. The last two add up to more than the first, which was not traced: the gateway counts tries, not requests.

**Cause of the rate,** from reading. `admit_rate` is the leader's ceiling, which rests on its best step. It falls only when the shard itself is late or short of room, so it knows nothing of a gateway that is the bottleneck. In that run it was 84,696, with 44,735 served.

**Why neither is fixed.** To count what clients hold back, they would have to report it in a new message, which any of them could falsify. The ceiling is what admission acts on, so lowering it changes admission, and showing the served rate under its name would hide it. No code was changed.

**Test.** The script `metrics-of-an-overload-are-far-off` (aac17cea) allows each a factor of two, and is expected to fail.

**Fixed** by naming things truly: both figures were right, for something else. The gauge is now `admit_limit`. A client's result says `HeldBack`, and `bench` counts those as `withheld`, for each kind of request, and leaves them out of `refusals` and `refusal_wait`. `refused` still includes them. Taking them out of it was weighed, and would have eased every check that nothing is refused. The name `held_back` was already taken, by the phones' figures.

`TestBenchAndAnOverloadedGatewayCountTheSameRefusals` replaces the script. On a simulated clock the two counts are equal, on streams and on calls. On real processes, offered 150,000 a second for 8 s on four shared cores, `bench` had 393,683 refused, of which it sent 60,845, and the gateway counted 60,879. Another 224 ended unknown, and a refused try of one of those counts only at the gateway.
