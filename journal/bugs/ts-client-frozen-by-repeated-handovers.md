# One lying gateway froze a Node process for a minute

**Found by** the tester of the SDKs (a model).

**How it showed.** A list of handovers that repeated a true one up to the size limit held the event loop for 72 s.

**Cause.** Each copy had its five signatures checked again. Go's verifier skips repeats within a list, but its client gave it one handover at a time, so it had a milder form.

**Fix.** Both clients give the verifier the whole list. TypeScript's new `learnAll` also reads bundles and proof files.

**Test.** "a handover that is repeated is verified once". In Go, `TestRepeatedHandoversCostNoSignatureChecks` replaces a check that a later change had dropped. Without the protection, a hundred repeats take a hundred times as long. Counting allocations was tried first, but a signature check makes none. Evidence files had the same mistake, and now give their lists whole too.

**Cost.** None.
