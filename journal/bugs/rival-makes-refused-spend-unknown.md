# A rival made a refused spend *unknown*

**Found by** CI, where `TestTwoCertifiersDownChangeNothingAndThreePauseRounds` failed and held back a whole batch of fixes. It had passed
in every run on the developers' machine.

**How it showed.** With three certifiers down, `bench` sent ten new spends and four rivals of one of them. Four of those five ended
*unknown*, where the brief says that a new spend is refused in a pause.

**Cause.** The client's memory of what it has sent counted requests under way, and spends left unsettled, by state. So each refusal of one
payload was doubted while another payload was on its way, though a rival cannot get this spend logged. Only the ring of certified spends
told rivals apart. The test ran `bench` with no seed, and one draw in forty has rivals. The last release has the same bug.

**Fix.** Both SDKs count requests by spend as well, and note which payload of a state was left unsettled.

**Tests.** `TestARivalDoesNotMakeARefusedSpendUnknown` and its TypeScript twin. The end-to-end test now also plays the seed that failed.

**The test was wrong too.** One draw in thirty sends a spend a second time within the second. The first request then ends while the second
may yet be accepted, so *unknown* is the true answer, as `docs/reference/requests.md` says. The unseeded run now allows one *unknown* for each such
retry, and still none otherwise.

**Cost.** One more map entry for each request under way.

**Wrong guess.** I took it for a starved machine, as three earlier failures had been. The report's own figures showed otherwise: every
answer came in under 3 s, and three of the four were rivals.
