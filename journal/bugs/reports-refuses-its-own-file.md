# `reports` refused its own file

**Found by** the tester of the voucher fixes, a model, on real processes. It came from the guard against overwriting links, and was never released.

**How it showed.** For the account "The KSL Market", each run after the first said that the file holds vouchers' links. Any report can do that by chance, once in 17 million letters. The test showed the same for `collect` and its invoice.

**Cause.** To know a link that has lost its scheme, the guard looked for a link's first four letters anywhere. They can stand inside any other message.

**Fix.** They count only after the scheme, or at the start of a word. Leaving out the reports before the search was the first idea, and would have missed the invoice.

**Test.** `TestReportsAddsToAFileWhateverItsAccountsAreCalled`, which failed before.
