# Spends were taken for 1.5 s after a third certifier died

**Found by** the core's tester (a model).

**How it showed.** Three certifiers were killed. Spends sent in the next 1.5 s were logged, and certified when the three came back. In a stalled replacement they were even called *accepted*, as the newcomer notes marks.

**Cause.** A leader counted a seat until it had been silent for 1.5 s, though its connection had broken at once.

**Fix.** A seat whose connection breaks is vacant until it answers a later echo.

**Test.** `TestSpendsAreRefusedAsSoonAsAThirdCertifierIsKilled`.

**Cost.** With two certifiers down, a broken connection to a third gets spends refused until it has answered again, normally within 125 ms.

## With no broken connection

A machine that loses power or is cut off breaks no connection, so spends were still logged for 1.5 s.

**Fix.** A leader probes the seats every 125 ms. A spend is logged only once five sitting certifiers have answered a probe that was sent at most 250 ms and a round trip before it came. Until then it waits, and after 1.5 s it is refused as *no quorum*. While the answers are on time, no spend waits.

**Tests.** `TestSpendsAreRefusedAsSoonAsAThirdCertifierFallsSilent`, which was expected to fail, and `TestAShortSilenceOfThreeCertifiersRefusesNothing`.

**Cost.** Spends that meet a silence of the committee are replicated after it rather than during it. If it lasts over 1.5 s they are refused, where they used to be certified late.

**Not fixed.** Spends are still logged until the answer is overdue: `TestSpendsAreRefusedBeforeASilentCertifiersAnswerIsOverdue`. They wait for the rounds. A probe sent after each spend came would close most of that, for a round trip on every spend. It was not tried, and could not show a certifier that dies just after it answers.
