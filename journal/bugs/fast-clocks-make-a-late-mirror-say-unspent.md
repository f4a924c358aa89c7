# Four fast clocks made a late mirror say *unspent* of a spent state

**Found by** the tester of the clients (a model), on real processes.

**How it showed.** Four certifiers' clocks were 4 s fast, and the mirror's archive was a copy that was 2 s late. The mirror's clock was right. Five lookups of five, each begun after the spend's proof had come, said *unspent*.

**Cause.** A mirror answers from the first round that is dated after the lookup came. The sequencer dated rounds by the median clock, up to 4 s past the fifth-fastest. So a round could be certified seconds before its date. A mirror cannot see that: fast dates and a late archive show it the same as right dates and a prompt one.

| Option | Verdict |
|---|---|
| The mirror waits for a date 5 s after the lookup | Not built. Every *unspent* would take over 5 s. A released client drops a try at its only gateway after 4 s and two rounds, and its next try must wait afresh. With one-second rounds it would get no answer from a mirror that is 1 s late, and with rounds under 0.5 s from none |
| That, and a retry inherits the first try's wait | Not built. Nothing tells a retry from a new lookup of the same state |
| The mirror asks a gateway for a confirmation | Not built. A mirror needs only the archive, and puts no load on the network |
| **The sequencer dates by the fifth-fastest clock** | Chosen. Unless five clocks are fast or lie, one of those five is right, so no date is ahead at all. It mends released mirrors too |

**Cost.** A mirror's lookups wait no longer while five of the clocks that the sequencer hears are right. Otherwise dates now follow the slow clock, where its first 4 s used to be forgiven. That takes three slow clocks, or fewer beside certifiers that are down. A mirror's *unspent* then waits that much longer, and is refused if the mirror is 4 to 5 s behind in all. No format or message changes.

**Limits.** The promise holds once the network runs this release. A lying sequencer, which is outside the fault model, can still date a round 5 s ahead, and five fast clocks by any amount. A mirror that is late by that lead then gives an *unspent* that is as old.

**Test.** `TestFourFastClocksDateNoRoundInTheFuture` allowed a lead of 5 s. It now allows none, with clocks 0.5 s, 4 s and an hour fast, and with up to two certifiers down. It failed before, and catches the planted bug `four-fast-clocks-date-a-round`.
