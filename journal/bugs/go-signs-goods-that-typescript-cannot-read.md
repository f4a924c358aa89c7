# Go signed for goods that TypeScript could not read

**Found by** the tester of tickets and resales (a model), on real processes.

**How it showed.** Go signed an offer of over 2^53 − 1, and the TypeScript copy of the wallet could no longer open.

**Cause.** Go read `goods` as any 64 bits.

**Fix.** Both refuse it in a message. Both read it in their own records, so such a deal settles.

**Test.** `goodsOverTheLimitAreRefused`, which failed before, and one of the sixth release's stores, in both languages.

**Cost.** In TypeScript, such an old receipt shows its goods rounded.
