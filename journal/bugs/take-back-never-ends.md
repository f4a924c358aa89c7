# `take-back` never ends

**Found by** the tester of issuers (a model), in plain use.

**How it showed.** With a default token, 2,000 links of which 70% were claimed ended near line 518 in every run. With more links than a day's quota, each run spent the quota on those that were already taken back.

**Cause.** The command always gave its client a timeout, and only a client with none lets a list wait for the token's rate. And `TakeBack` sent a spend for every link, which counts even as a repeat.

**Fix.** The voucher commands set no timeout unless they are given one. `TakeBack` looks each link up first, which takes no quota. The command works in steps, goes on past a link that fails, and notes each outcome in the wallet's `settled-links`. It stops at a step that settles nothing.

**Lookups alone** were not enough: a million take a default token nearly three hours, so a run that is stopped sooner would never get further. **The notes alone** would not help the library's callers, or a new wallet.

**Cost.** A live link takes two requests of the token's rate, where it took one, and a claimed link no longer takes quota. The notes are 33 bytes a link, and earlier releases ignore them.

**Tests.** `TestEachRunOfTakeBackGetsFurther`, and `onlyLiveLinksUseAQuota` in `TestEveryCallEndsWithinItsToken`.
