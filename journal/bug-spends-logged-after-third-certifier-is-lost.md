# Spends were taken for 1.5 s after a third certifier died

**Found by** the core's tester (a model).

**How it showed.** Three certifiers were killed. Spends sent in the next 1.5 s were logged, and certified when the three came back. In a stalled replacement they were even called *accepted*, as the newcomer notes marks.

**Cause.** A leader counted a seat until it had been silent for 1.5 s, though its connection had broken at once.

**Fix.** A seat whose connection breaks is vacant until it answers a later echo.

**Test.** `TestSpendsAreRefusedAsSoonAsAThirdCertifierIsKilled`.

**Cost.** With two certifiers down, a broken connection to a third gets spends refused until it has answered again, normally within 125 ms.

**Not fixed.** A machine that loses power or is cut off breaks no connection, so spends are still logged for 1.5 s: `TestSpendsAreRefusedAsSoonAsAThirdCertifierFallsSilent`. They wait for the rounds. Asking five seats before each entry is logged would close that, for a round trip on every spend. It was not tried.
