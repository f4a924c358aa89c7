# Vouchers in TypeScript, and what porting them found

## The problem

Browsers and React Native had only an example, with a scheme of its own that Go could not read. The library was ported by hand. Compiling the Go to WebAssembly was not tried: it would bring a second client and verifier beside the SDK's.

## Three stranded outputs

The port was also a second reading of the Go. No way was found to make value, or for a deal to both commit and abort. The question that paid was another: an output exists, so does the one wallet that can spend it ever hear of it? Three times it did not. Each has a scene in `voucher/stranded_test.go`, which failed before the fix, and one in TypeScript.

| Case | Before | Now |
|---|---|---|
| A till declines a true payment, as its sale is cancelled or paid, and the payer submits it | The payer had lost 5, and the till had 0 | The till keeps it in its outbox, and sends nothing. A swap needs no such watch, as it cannot commit unsigned |
| A phone with a chip pays with the seed's older vouchers, the deal aborts, and the chip is lost | The refund of 20 was the seed's, but the deal named only the chip. `Sync` skipped it, and `Import` refused it | Owning a leg is enough to settle. Such a copy leaves the open record, which is the only trace of the chip's change, and so looks it up at each `Sync` |
| A deal settles while `SyncWith` copies | The open record was listed and then gone, and its change was never listed. The call succeeded, and the backup had 0 of 7 | It lists again until no further record vanishes |

`ErrUnsettled` also promised that `Sync` would finish the payment. That is false when `Collect` could not reach the network to check it. Storing it unchecked would let a counterfeit's outputs into the balance, so the promise was corrected instead.

## Where the two differ

- `sign` takes the invoice's bytes. A parsed object could be changed between being shown and being signed.
- Text is decoded by `decodeURIComponent`, which is strict and keeps a byte order mark on every engine. `TextDecoder` drops the mark by default, which would change a state's hash, and polyfills lack its options.
- AES-GCM is `@noble/ciphers`, since React Native has no WebCrypto.
- One thread needs no lock but the one around signing. The rule in its place is that nothing awaits between adding a voucher and adding the deal that locks it.
- `tally` sums in `bigint`. `redeem` cannot return reports and throw too, so after a failure they come from `receipts`.
