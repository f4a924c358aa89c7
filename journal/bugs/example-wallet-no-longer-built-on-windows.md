# The example wallet no longer built on Windows

**Found by** me, a model, while checking whether a fix to the file routine had to be portable.

**Cause.** [Making wallets' saves durable](wallets-lose-change-in-power-cut.md) tied `client/files` to the nodes' disk package, which
built only on Linux and macOS. The last release's wallet built on Windows. CI built only the node's program, which never did.

**Fix.** The package has a file for Windows, with what a wallet's files need. **Test.** `.ci/run build` builds the client, the verifier and
the examples for Windows, and failed before.

**Cost.** None. It has only been built there, not run, and a rename is not flushed on Windows.
