# The Go SDK did not sync a folder on Windows

**Found by** a model, reading [an earlier entry](example-wallet-no-longer-built-on-windows.md).

**How it showed.** It was only reasoned: a power cut could undo the rename that saves a payment.

**Cause.** Windows flushes no handle that is open only for reading, so the function was left empty.

**Fix.** It opens the folder for writing and flushes it, as the TypeScript SDK does.

**Test.** None. It is built for Windows, and has never run there.

**Cost.** A flush for each save. A file system that cannot flush a folder now gives an error.
