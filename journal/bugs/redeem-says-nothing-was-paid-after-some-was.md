# `redeem` says that nothing was paid, after some was

**Found by** the tester of issuers (a model), once, after three deals had committed. A quota that ends inside the second deal repeats it.

**Cause.** A redemption is several deals, and the call returned the first failed deal's error as its own. `ErrAborted` is final, and says that nothing changed hands.

**Fix.** In Go and TypeScript the call has aborted only if none of its deals has committed or is still open. Otherwise it is unsettled, which says to call again, and still names the token's limit if that was the cause. The command exits with 6, and says how many reports it made.

**Tests.** `aRedemptionThatIsHalfDoneHasNotAborted` in `TestEveryCallEndsWithinItsToken`, and `voucher-limits.test.ts`.
