# A client that had missed a handover believed two liars and one retired key

**Found by** a review, a model. The manual had admitted it. [Five sitting signers](five-sitting-signers.md) had closed it only for
a verifier that knows the handover.

**How it showed.** Two honest certifiers commit a round, which the next ballot abandons. Later a seat is replaced. Its old key and two
liars add three votes, and the round verifies against the old `network.json`. It was reproduced with real certifiers and a real
sequencer on the simulated network, and not on separate processes.

**Cause.** One signature did two jobs. Among the seats it said "I have locked this", which is worth nothing until five have. To a
client it said "this is certified".

**Fix.** They are now two votes. A `Commit` is answered with a lock vote, under a domain that no client accepts. The sequencer sends it
again with five of those, and only then gets the signature that clients verify. Its bytes are the same as ever, so no proof, SDK or
stored round changes. Nor does the ballot file: a lock that an earlier release left is still a lock. The commit vote rests on the five
lockers' disks, so it waits for no sync of its own.

**Tests.** `TestARetiredKeyCompletesNoAbandonedRoundForAnOldNetworkFile`, `TestACommitVoteNeedsFiveLocksOfThatHeaderInThatBallot`. The
simulation now finds the chain from lock votes, and fails on any honest commit vote that is off it. Its rogue sequencer asks with four
locks and with a rival's, and a new theme stops sequencers between the two votes.

**Cost.** One round trip to the committee for each round, and ten signature checks at each seat. Three slow trips can pass the timeout
where two did not, so a round that five have locked gets half a timeout from then. Our first version added that half to every such
round, and an existing test showed that lost votes then took 6 s to recover from, in place of 4.

**A replica that had stored a false round** showed nothing while that round was ahead of the true ones, as it wanted none of them. It now
stops, and says why, once it learns a handover that rules the round out (`TestAReplicaStopsWhenAHandoverRulesOutARoundThatItStored`).
It must still be wiped. One that took a false handover cannot tell.

## What remains, and why

The plan had been that one honest commit vote would now prove a round, so that three sitting signers would do. That is false. Nobody
but its author has checked the following.

Call the seats L1, L2, R, A, B, C and D. Cut A and B off. The other five certify a handover that replaces R, and the next round, so R's
key is retired. L1, L2 and that key now run ballots with A and B in the old epoch. That makes five prepare votes, five locks and five
commit votes, for a round that is not in the history. Only two sitting certifiers have lied.

- **No protocol can stop A and B from signing.** They see exactly what they would if C and D were down and the other three honest, and
  rounds must go on then. A client with the old file sees the same too, whatever nonce it sends. Only keys that erase themselves would
  help, and nothing is assumed of a retired key.
- **Verifiers must keep asking for five sitting signers.** That false round has four. The list of ballots in the
  [earlier entry](five-sitting-signers.md) would not have been safe either, as the false round may use a listed ballot.
- **The monitor cannot raise its alarm for fewer.** The alarm says that more than two sitting certifiers lie, and the same bytes can be
  made with two.
- **Votes from before this release stay as they were.** A stored proof must verify, and is the same bytes as a round that was abandoned
  then and completed now. That needs liars who kept those votes.

In general the forger needs five keys of the old committee that are bad, or honest and ignorant of the handover, where it needed three.
No script shows the remainder yet.
