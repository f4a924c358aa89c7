# The TypeScript example wallet refused a payment to its own key in upper case

**Found by** the tester of the SDKs (a model).

**How it showed.** The spend was certified, the payee's wallet refused it, and both balances were 0.

**Cause.** A payload binds a key's bytes, and the wallet compared texts. A key with its leading `01` did the same.

**Fix.** `ownerOf` gives one text for each key, wherever two are compared. Vouchers that were already paid that way are now taken. Go compares bytes, and never had this.

The voucher library has since replaced that wallet. Its invoices carry bytes, it takes an issuer in any case, and it refuses a chip whose key is not in lower case.

**Test.** "keys in capitals lose no payment", in `voucher-change.test.ts`. **Cost.** None.
