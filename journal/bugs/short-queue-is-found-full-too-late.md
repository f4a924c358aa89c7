# A link with a short queue was found full too late

**Found by** a model that looked for why `TestAFullLinkKeepsServingAndRecovers` had failed once in about 70 runs. The order of goroutines makes each run differ, even with one seed.

**How it showed.** With a queue of 30 ms, every surge stopped nearly all service for about ten seconds, and some for 17. The test's last ten seconds then had as few as 232 requests a second, against its floor of 183. No other check of the test came near its limit.

**Cause.** A flood was found early only by a queue that grows, and a short one cannot. It drops instead, and a Request that is lost on its way in shows as no repeat. So the gateway admitted everything for 1.5 s. Those phones' repeats then filled the link and starved the shard's connection. When that came back, its backlog could fill the link again.

**Fix.** A queue that stands for half a round is a flood too, if it came as a steady number of phones doubled, and a sixteenth repeat.

| Short queue, served a second | Runs | Least | Median | Found full after |
|---|---|---|---|---|
| Before | 80 | 232 | About 400 | 1.5 s |
| After | 162 | 323 | About 430 | 0.5 s |

**Test.** `TestAShortQueueThatComesWithACrowdIsActedOnInHalfARound` failed before. The town's test is unchanged.

**Cost.** One more rule. If phones double, lose packets and wait over 15 ms for a core, the gateway may refuse some for a second or two though its link has room. None of this was run on real processes.

**Not shown.** The one recorded failure did not come back, in 131 runs of single cases before the fix or in those after. It was recorded with the work that was [set aside](../work-set-aside.md), which has another controller. It served 800 of 810 after a surge on this same short queue, and left no trace. A collapse that lasted to the surge's end would explain it, but that is a guess.

**Wrong guesses.** That a stream stays dead after heavy loss: streams that were cut for 1 to 20 s, either way, lost no later request. That streams hold back too long: their last refusal came at most 2.9 s after the surge, and the test allows 3 s and eight more.
