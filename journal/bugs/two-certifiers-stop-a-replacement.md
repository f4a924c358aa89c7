# Two faulty certifiers stop the rounds during a replacement

**Open. Found by** a model, and first described with [the way to call a replacement off](../cancelling-a-replacement.md).

**How it shows.** Two certifiers fall silent once `certifier replace` has checked that they are ready. No round is certified until they return or the replacement is cancelled.

**Cause.** The sitting key is shut out at once, and its successor votes only from the next epoch. That leaves four votes.

**Fix and cost.** None but `--cancel`. To keep the old key voting until the handover was weighed, and not built.

**Test.** `TestOpenTwoSilentCertifiersDoNotStopTheRoundsInAReplacement` (aac17cea) is expected to fail.

**Beside it, and never tested.** Liars may [keep a replica's judge busy](../reviews/whom-nodes-believe.md#left-as-it-is) during a replacement if the archive lags, and can [put off the error](../reading-a-damaged-archive.md) of a recovery that cannot succeed.

The first of those is now shown at the judge, by `TestOpenLaterTrueRoundsDoNotKeepTheJudgeFromAnEarlierOne`. It keeps one doubt, and a later round displaces it. No fix was tried.
