# A new consistency proof did not verify

**Found by** the clients' tester, a model.

**How it showed.** A new client with an old `network.json` saved a proof between two rounds of a finished epoch. It had no history path,
so anyone with the present file was told that it needs a refresh.

**Cause.** A client fetched handovers only when it met an epoch that it did not know. It took "I know of no handover" for "this epoch is not over".

**Fix.** Both SDKs ask for the handovers before they decide that a consistency proof needs no path.

**Tests.** `TestANewClientsProofOfAFinishedEpochVerifiesForOthers` and its TypeScript twin, which failed without it.

**Cost.** One more call for each consistency proof.

**What failed.** The first version broke the tests that read at the rate limit: the extra call lost its turn, and the whole read began again.
It now waits for its turn, as the call for the path does.
