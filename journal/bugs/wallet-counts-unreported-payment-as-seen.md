# A till kept a payment that it never counted

**Found by** the tester of the gates' first fixes (a model).

**How it showed.** The folder's sync after a save failed, or the till was killed in it. After a restart the payment counted for nothing, so the customer had paid and got no goods. Both example wallets.

**Cause.** One file said both "I hold this" and "I have reported this". It is visible before it is synced, and the report comes after.

**Fix.** A payment has a record in a gate's kind of folder from before it is saved, and counts for whoever takes that record. A till that dies in that last sync says that the payment is doubtful: a power cut just after the report leaves the same disk, so it cannot know. One that dies between the last unlink and handing over the goods still counts nothing, as [a gate does](../gate-receipts.md).

**Test.** "a payment counts, or is doubtful, whichever sync the wallet dies in", and Go's `unreportedPayment`, which fails the last step.

**Cost.** Three more syncs for a payment, and a folder beside the wallet's file.
