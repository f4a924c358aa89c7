# A list took 15 s for each 32 spends in an outage

**Found by** the tester of the clients (a model), on real processes. [The window](list-outruns-a-narrow-link.md) caused it, and no release had it.

**How it showed.** Three certifiers died during a `SpendAll` of 5,000. Neither SDK had returned after 100 s.

**Cause.** A refusal that had waited out its timeout counted as a slow answer. The window fell to 32, and each 32 then waited their own timeout. Gateways that could not be reached did the same.

**Fix.** A refusal that is not for load widens the window, as a prompt answer does. If nothing at all was served while a request waited, the window opens fully.

**Tests.** `TestAListEndsSoonInAnOutage` and "a list ends soon in an outage that begins during it" failed without it. `TestADeadShardsRefusalsDoNotNarrowTheWindow` covers an outage of a part.

**Cost.** A list still takes a timeout for each 8,192 requests, or 2,048 in TypeScript, and up to two more. After an outage it goes on with its whole window, which may overrun a narrow link.
