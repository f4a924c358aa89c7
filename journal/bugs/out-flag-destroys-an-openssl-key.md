# `--out` overwrote a private key

**Found by** the tester of clients and imports (a model).

**How it showed.** `lookup --out` replaced an RSA key, one from `openssl ecparam`, and one with a passphrase.

**Cause.** The guard asked whether `spend` could use the file, and took any failure for "not a key".

**Fix.** It goes by the form: the words `PRIVATE KEY`, or one ASN.1 sequence. A file that it cannot read is refused.

**Test.** `TestOutSparesAKeyInAnyForm`.

**Cost.** None.

**What remains.** A key as bare hex or as JSON is not recognised.
