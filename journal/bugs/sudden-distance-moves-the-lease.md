# Rounds stand for up to 20 s when three seats are suddenly far away

**Open. Found by** the core's tester (a model), on real processes, as a lead. It was then repeated with the fault left on for a minute.

**How it showed.** The round trip to three seats rose at once to 1.2 s. Rounds stood for 19 s, and then went on. Spends were refused meanwhile, and 168 accepted ones ended *unknown* at their clients' timeout, though each was certified by its deadline. At 600 ms nothing stood.

**Cause.** The rise looks like a second of silence, so the sequencer offers its lease to candidates that are no nearer. Its successor's first attempt has only the shortest timeout, which is about one round at that distance. So that fails, and the lease moves again, until [the timeout has grown](timeout-dies-with-the-lease.md).

**Fix.** None was tried. The same second lets a sequencer that is really cut off be replaced within two, and there was no time to test a change to that.

**Test.** `TestOpenRoundsGoOnWhenThreeSeatsAreSuddenlyFar` is expected to fail. It shows the first needless move, which costs 7.7 s.
