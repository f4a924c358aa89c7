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

## Before the answer is overdue

That left a round trip and 250 ms in which spends were logged. In a replacement they were called *accepted* too.

**What cannot be known.** A leader learns that a seat is there only from a message. A seat that dies just after it sends one cannot be told from one that lives, until the next is due. So some spends are always logged, and even accepted, with three seats already dead. That tells no client anything false: *accepted* says that the spend is durable and has its outcome within ten *rounds*, and both hold through a pause. The most that can be had is that five sitting seats were there *after the spend came*. That takes a round trip.

**Fix.**

- *Accepted* always has that round trip behind it. The mark shows it, but for a newcomer's. So in a replacement the acceptance also waits until five sitting certifiers have answered a probe sent after the spend was logged, which adds up to 250 ms.
- Logging waits for it where it is free. The leader probes the seats as a batch's screening begins, and a seat within 5 ms counts only for spends that came before a probe that it has answered. A busy leader that is flooded or catching up treats every seat as far: with the probes, `nearly-full-stands-still` missed on 5 seeds of 10, and without them on 1.

**Not chosen.** Far seats could be asked too. Every proof would then come a round trip later, 30 ms across four sites, so that 280 ms of spends end *refused* and not *unknown* in an outage that also holds the last second's accepted spends. Those far spends are logged, never called *accepted*, and certified when the rounds resume.

**Tests.** `TestSpendsAreRefusedBeforeASilentCertifiersAnswerIsOverdue` was expected to fail, and now passes with no delay at all. `TestNoSpendIsAcceptedJustAfterAThirdCertifierFallsSilentInAReplacement` is new.

**Cost.** Fourteen small messages for each batch, where five seats are near. The extra probes are kept out of the gauges that move the lead.
