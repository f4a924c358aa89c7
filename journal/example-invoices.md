# The examples pay invoices

## The problem

A model that built products on the example wallets lost money in three ordinary cases.

| Case | Cause |
|---|---|
| Paying shop A 20 fails for lack of signal. Paying B 10 then sends both, and B rejects the lot | Orders belonged to no sale, and had no last round, so none could ever be dropped |
| A restored till takes an old payment again | One key served every sale, and the list of payments seen went back with the backup |
| Paying an unset owner burns the voucher | The network sees only a hash, and the wallet did not look |

## The design

An invoice is a fresh key, an amount and a last round. Each order belongs to one. Only paying that invoice sends it. `Settle` now only looks up, and frees a voucher on a proof that its spend is dead. Spends and lookups end in one function, so there is one rule for closing an order.

**Where the unpaid invoices live** was the real choice.

| Option | Result |
|---|---|
| In the wallet's file | A backup from between the invoice and its payment takes that payment again. A fresh key alone does not fix the bug |
| In a folder beside it, as before | The same, once the folder is in the backup too |
| A receipt spent on the network, as a gate does | Sound, and a crash before the receipt leaves the sale open. But receiving then needs the network and another round, and a crash after it is still doubtful |
| **In memory only** | Chosen. No backup has it. It deletes the folder of unreported payments and its 60 lines |

The cost: a till that restarts during a sale always says *doubtful*, where it used to finish the sale unless it died in the last sync. It keeps the money either way. A snapshot of a running process's memory is not covered.

**The invoice's key is derived** from the wallet's and a nonce that the invoice carries. A random key would be lost, with its payment, by a till restored from before the invoice.

## The neighbours

- A restored wallet paid part of a bill before it met a stale voucher. It now looks each up first, for one lookup a voucher, and signs nothing if one is gone. A state that is bound to the very payload that it would sign is not gone: paying the same invoice again recovers its change. A copy that spends between the lookup and the spend still causes a part payment, and paying again sends the rest.
- A restored issuer forgot what it had renewed, and would renew a voucher again in another group. It now spends a mark for each, for one more spend a voucher.
- A first draft counted a part payment only while the till still held it, so that a refunded part would not count. A refund is paid from any voucher, so that was false. `Cancel` ends the sale instead.
- An invoice with a distant last round would let its payee tie vouchers up, so the payer refuses one over 120 rounds away.
- A real key that nobody holds still burns a voucher, as a mistyped one may. Signing the invoice would catch that, and is left to a full library.

A backup that lacks a later payment still lacks its change.
