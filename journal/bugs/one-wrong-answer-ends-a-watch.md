# One wrong answer ended a watch once rounds paused

**Found by** the tester of the SDKs (a model).

**How it showed.** One gateway of two sent one checkpoint that did not parse, and no round came for 15 s. Both SDKs.

**Cause.** The watch ended on the worst failure since the last round, and an honest gateway's silence counted as a failure.

**Fix.** It ends only if the latest word of every gateway is false or a refusal.

**Test.** `TestOneLiarDoesNotEndAWatchWhileRoundsArePaused`, and its twin in `patience.test.ts`.

**Cost.** A watch with one lying gateway and one dead one goes on waiting.
