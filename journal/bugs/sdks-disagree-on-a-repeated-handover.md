# The SDKs disagreed on a repeated handover

**Found by** the clients' tester, a model.

**How it showed.** A proof file whose second copy of a handover had a bad signature verified in TypeScript, and not in Go. A network file did the reverse.

**Cause.** To stop a liar's long list from freezing a client, an earlier fix skipped the votes of any repeat with the same header.
Each SDK used that path for some lists and not for others.

**Fix.** There is one rule for every list: a repeat must be an exact copy. Verifying each repeat that differs was rejected,
since two liars can make any number of valid variants.

**Tests.** The shared vector "a repeated handover with a forged vote", which TypeScript failed. A line of `proof/verifier_test.go` had required
that a repeat with no votes pass, and now requires that it is refused.

**Cost.** A list that was merged by hand, with two different true certificates of one handover, is refused by name.
