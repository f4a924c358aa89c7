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

**What remains.** A mirror now has the votes that came [within 100 ms of the fifth](stored-proof-fails-after-one-replacement.md), which is usually all seven. While two seats are later than that, it gives five where a gateway's `prove` gives seven. `TestOpenAStoredRoundHasALateSixthVote` is expected to fail.

**Tried,** by a fixer (a model). The sequencer waited up to 500 ms for a sixth vote, if the last round's had come in that time. That test then passed. But every round took as long as the late seats, 238 ms in `TestLateVotesFollowARoundThatDidNotWaitForThem`, which forbids it, and two liars could add half a second to every spend. The other way is to add the late votes to the archive, whose rounds are written once, before they come. That needs a new kind of object, and was not built.
