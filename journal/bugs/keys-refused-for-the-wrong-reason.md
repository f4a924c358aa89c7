# Sound keys were refused for the wrong reason

**Found by** a review of inputs, and shown on real processes by the tester of the documented limits. Both were models.

**How it showed.** A key after its certificate "is not an Ed25519 private key". For `openssl ecparam -genkey` or a passphrase, the advice
was to make a new key, which cannot spend the owner's states. Android's public key "is not a point on P-256".

**Cause.** The reader took the first PEM block, dropped the parser's error, and had one message.

**Fix.** The command line passes over certificates and parameters, takes SEC 1, and names any other form. The TypeScript SDK takes a
SubjectPublicKeyInfo, and names the private forms that WebCrypto cannot import. The API says that a P-256 owner is compressed, and that
its signature is normalized. A maker's key may have spaces or a line end around it.

**Tests.** `TestAKeyInOpenSSLsFormsIsTakenOrNamed`, `forms.test.ts`.

**Cost.** A file with two private keys is refused, where the first was used.
