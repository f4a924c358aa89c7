# A held *unspent* could be released one round too old

**Found by** the core's tester, a model, by reading. It has shown only in a test that forces the order, as the window is microseconds.

**Cause.** `confirmed` read the newest round, and then the polls. In between, another goroutine could learn the next round, and count the answers
that named it. Those then confirmed the older round, so a lookup could miss a spend that was certified before it came.

**Fix.** The newest round is read again after the polls. A proof of an earlier one is fetched anew. It costs nothing.

**Test.** `TestPollsConfirmNoRoundOlderThanTheOneThatTheyNamed` failed before.

**Since then,** a lookup takes its least round from [the statements that confirm it](../confirmed-lookups.md), so there is no second reading to get wrong. The planted bug `gateway-keeps-a-proof-from-before-the-confirmed-round` replaces that test.
