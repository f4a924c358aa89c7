# A small till could not collect beside a dead gateway

**Found by** the clients' tester (a model), on real processes, in Go and TypeScript.

**How it showed.** With one gateway of two killed, `Collect` at `--rate 5` took a minute and the sale aborted. With 10 s for each call it never got anywhere.

**Cause.** The library finds a token's burst by halving after each refusal, but `Prove` gave a refusal back only once every gateway had made it, or after 15 s. It could also report the dead gateway's error in place of the live one's rate limit, which ended the wait for the rate.

**Fix.** `ProveOptions.GiveUp` (`giveUp`) lets a caller take one gateway's refusal. The library does so only to ask for less, or to ask that gateway again: a single state is still asked of them all. A rate limit now outranks no answer.

**Test.** The Go devices test runs beside a dead gateway, and times its syncs on the simulated clock. TypeScript: "a small burst is found without waiting for a dead gateway".

**Cost.** A gateway that refuses falsely can shrink one call's bundles to single states. A call at its rate limit waits 2 s at one gateway before it draws on another's allowance.

**Not chosen.** Ending every read once the reachable gateways have refused would let one liar end it while the others restart.
