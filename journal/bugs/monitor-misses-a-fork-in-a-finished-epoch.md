# The monitor missed a fork in a finished epoch

**Found by** a review, a model. The README had admitted it.

**How it showed.** One gateway served a second history, and one of its five signers had since been replaced. `audit --follow` warned of
a bad answer, and ended with 0. Replacing a liar is the first thing that its operator would do.

**Cause.** The alarm waited for evidence that convicts three sitting certifiers, which takes five sitting signers. Writing the test
showed two more ways to miss a fork, whoever had signed it. The monitor asked only for the round before the handover, which a shorter
fork lacks. And a run with `--to` ended before it had asked.

**Fix.** Three sitting signers raise the alarm. Then either three lie, or an honest one has signed a false round, which clients with
an old `network.json` believe. The alarm says that it accuses nobody, and `verify` is as strict as before. A gateway's newest round is
compared too if it is of a finished epoch, and a bounded run examines a gateway whose last answer was bad. Signers are counted by the
longest list of handovers that any gateway has shown.

**Test.** `TestAForkInAFinishedEpochRaisesItIfThreeOfItsSignersSit`. A case of `TestRetiredKeysRaiseNoAlarm` required silence with four
sitting signers, on the very same bytes. It now has two.

**Cost.** Two liars with a retired key, and an honest seat that they have deceived, can end an audit with an alarm.

**What cannot be fixed.** With two sitting signers or fewer there is only a warning. Two liars and three retired keys can sign any
history at any time, and those are the same bytes as an old fork. An alarm would let them stop every audit.
