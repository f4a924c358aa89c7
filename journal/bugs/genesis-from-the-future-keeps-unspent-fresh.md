# A fast clock at `init` kept an old *unspent* fresh

**Found by** the core's tester (a model), on real processes.

**How it showed.** `init` ran on a clock that was an hour fast, and all other clocks were right. Every round of that hour had the genesis's date. `verify` took a 40 s old *unspent* of a spent state, and `lookup --max-age 5s` took one from a mirror that was 20 s behind.

**Cause.** The genesis had the operator's time, which no certifier checked, and no round is dated before its parent. Verifiers and mirrors took any future date as fresh.

**Fix.**

- `init` reads no clock: the genesis is dated 0.
- Certifiers refuse round 1 of an older genesis that lies ahead, and say to run `init` again. Such a network has nothing to lose yet.
- A network that already runs goes on. Both verifiers and the mirror take no *unspent* by a date that equals the genesis's, as a round that was certified early has exactly that one.
- They also refuse a date that lies ahead of their own clock: a verifier by over 5 s and the maximum age, a mirror by over 5 s.

**Wrong guess.** That the last rule would do alone. Every file of that hour would then pass for 65 s when the hour ended.

**Not chosen.** Refusing every round until the date has come: an upgrade would stop such a network, perhaps for a year. Letting dates fall: released clients take that for a fork.

**Tests.** `TestNoClockDatesTheGenesis`, `TestAGenesisFromTheFutureDatesNoRoundAhead`, `TestADateThatTellsNoAgeShowsNoStateUnspent`, `TestAMirrorGoesByNoDateThatTellsNoAge` and `freshness.test.ts`.

**Cost.** No format changes. Round 0 reads as 1970. A network that an earlier release made, and never started, waits if its first round needs a certifier whose clock is behind the genesis. So the sequencer's tests now date theirs as `init` does. Until its genesis's date, an affected network has only confirmed *unspent*, and verifiers that are not upgraded are still deceived. A device whose clock is over 35 s slow refuses fresh files of *unspent*, as one that is 30 s fast always did.
