# Devices that signed at once, or offline, paid an invoice twice

**Found by** a model, reasoning from [the case of a second device](second-device-pays-an-invoice-again.md). Asking the store cannot help devices that do not see each other's records.

**How it showed.** In a test, two devices with one seed and different vouchers each paid one invoice, and both deals committed.

**Cause.** Nothing that the network certifies tied a deal to its bill.

**Fix.** Each payment has a guard: one more leg, a worthless state that follows from the seed and the bill. The network binds it once, so the other deals abort and are refunded. The deal's hash now covers the bill too.

**Test.** `devicesThatSignAtOncePayOnce` and its TypeScript twin, which fail with the guard left out, and new vectors.

**Cost.** It is large.

- One more spend for each payment, so a payment of one voucher takes twice the quota and twice the network's capacity. It can also wait on one more shard.
- Checking a history takes one more lookup for each deal. A payment grows by 97 bytes, and each deal in a history by 40.
- Version 2 of the payment message, which earlier releases decline, so payees must upgrade first. An earlier release also cannot open a store that has such an open payment.
- After an abort the payer needs a new invoice, as the guard may be used up.

**Not chosen.** If the guard counted as a leg, a deal would hold 31 vouchers and histories would fill twice as fast. A marker spent by `Submit` alone needs no new message, but does not stop a payment that the till sends.

**What the first version got wrong.** A tester of the fix (a model) showed these on real processes.

- The device that lost heard `ErrAborted`, on which the manual says to pay a replacement. It now looks the guard up, and says `ErrClosed` (`theDeviceThatLosesAsksForNoNewInvoice`). So that verdict needs a gateway.
- I then took an unspent guard for final. A payment that aborted early gave `ErrAborted` while another device's was signed and not yet sent. `Await` now waits until the guard is spent or out of time, and `Sign` says `ErrUnsettled` meanwhile (`anAbortedPaymentIsNotSignedAgain`). If the rival has aborted too, this device says `ErrClosed` until it has the rival's receipt.
- The limit on an export's bundles left the guards out.
