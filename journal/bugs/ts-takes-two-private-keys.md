# TypeScript took a file with two private keys

**Found by** the clients' tester (a model).

**How it showed.** `fromPem` used the first key of a file that the command line refuses.

**Cause.** Its regular expression stopped at the first match.

**Fix.** It counts the kinds of block that Go takes for private keys, and refuses two.

**Tests.** "a file with two private keys is refused", in `forms.test.ts`, fails without it.

**Cost.** Such files are refused, as the changelog already said.
