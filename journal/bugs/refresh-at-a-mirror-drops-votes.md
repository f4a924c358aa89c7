# A refresh at a mirror weakened a proof

**Found by** the clients' tester, a model.

**How it showed.** `refresh FILE --out FILE` at a mirror overwrote seven votes with five. After one replacement the new file failed
offline, where the old one verified.

**Cause.** The archive keeps no late votes, and `refresh` took any new proof for a better one. A gateway does the same while a
certifier is down.

**Fix.** If every state is spent and the old proof has more sitting signers than the new, `refresh` gives the old one back, once the
network has confirmed its answer. An *unspent* always takes the new proof, whose point is its date.

**Tests.** `TestARefreshNeverWeakensTheProofOfASpend`, and its TypeScript twin.

**Cost.** A refreshed file may have its old round.

**Not fixed.** `prove` at a mirror still gives five votes, and so does a refresh there of a proof that had five. That needs the late
votes in the archive.
