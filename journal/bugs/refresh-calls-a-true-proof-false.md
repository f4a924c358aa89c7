# `refresh` called a true proof false

**Found by** the tester of the clients' known limits, a model.

**How it showed.** A proof was refreshed just after its spend, at a mirror that was one round behind. Both SDKs said "the network does
not give this file's answer", their verdict on a forgery.

**Cause.** They asked with no minimum round, and took an *unspent* from before the spend for a contradiction.

**Fix.** They ask for the latest round that the file or bundle makes a claim about. A server that is behind waits for it, or is passed
over. The comparison of rounds after the answer is gone.

**Tests.** `TestAGatewayThatIsBehindAProofDoesNotGetItCalledFalse`, and its TypeScript twin.

**Cost.** A forgery by retired keys that names a round still to come now fails as "not certified yet", after the timeout, and is not
called false. From one server's answers it cannot be told from a true proof.
