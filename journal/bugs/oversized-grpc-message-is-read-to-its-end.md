# An oversized gRPC message was read to its end

**Found by** a model that read the code.

**How it showed.** In a test, `Exchange` took the prefix of a message of 4 GiB, and waited for the rest instead of refusing it.

**Cause.** The RPC library discards a message that is too large before it refuses it. The gateway bounds every other call's body, but this one has no end and no deadline.

**Fix.** The guard follows the prefixes, and ends the body at one that is over the limit. The client gets the same error as before.

**Test.** `TestAnOversizedMessageIsRefusedAtItsPrefix` fails without it.

**Cost.** None.
