# A client that had missed a handover believed two liars and one retired key

**Found by** a review, a model. The manual had admitted it. [Five sitting signers](../five-sitting-signers.md) had closed it only for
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

In the simulation of load, *weak-certifiers* now misses its longest wait on seed 1: 5.72 s, against 5.5. Over seeds 1 to 16 it missed
four times before (3.85 to 7.43 s), and misses six times now (3.62 to 7.09 s). *forgeries* missed none of those, and now misses one.
Admission starts to refuse only about 3 s after the certifiers weaken. That was not mended. The list of known misses, which covers
seeds 1 to 5, now names seed 1 for it in place of 2 and 4. It also gains *silent-certifiers* on seed 2 (0.28% not certified 5 s later)
and *slow-committee-in-400-mib* on seed 4 (85% certified in the failing spell). No seed or limit was changed.

**A replica that had stored a false round** showed nothing while that round was ahead of the true ones, as it wanted none of them. It now
stops, and says why, once it learns a handover that rules the round out (`TestAReplicaStopsWhenAHandoverRulesOutARoundThatItStored`).
It must still be wiped. One that took a false handover cannot tell.

## What remains, and why

The plan had been that one honest commit vote would now prove a round, so that three sitting signers would do. That is false. Nobody
but its author has checked the following.

Call the seats L1, L2, R, S, A, B and C. Cut B off, and replace R and then S. The two liars and the two retired keys now run ballots
with B in the first epoch. That makes five prepare votes, five locks and five commit votes, for a round that is not in the history.
`test/known/old-network-file-believes-retired-keys.py` plays it.

- **No protocol can stop B from signing.** It sees exactly what it would if A and C were down and the other four honest, and rounds
  must go on then. A client with the old file sees the same too, whatever nonce it sends. Only keys that erase themselves would help,
  and nothing is assumed of a retired key.
- **Verifiers must ask for more than three sitting signers,** as that round has three. The list of ballots in the
  [earlier entry](../five-sitting-signers.md) would not have been safe either, as the false round may use a listed ballot.
- **Nor will four do.** With one replacement the forger needs A and B both. R lies, and helps L1, L2, S and C to certify the handover
  while A and B are cut off. Once R has gone, L2 starts to lie, so no more than two sitting certifiers ever have. If R is honest
  instead, A or B must have prepared the handover, and so has the new roster. It could then refuse to count R's key. That would close
  this one case, and was not built.
- **The monitor cannot accuse anyone with fewer than five,** as the same bytes can be made with two liars. It
  [raises its alarm all the same](monitor-misses-a-fork-in-a-finished-epoch.md).
- **Votes from before this release stay as they were.** A stored proof must verify, and is the same bytes as a round that was abandoned
  then and completed now. That needs liars who kept those votes.

In general the forger needs five keys of the old committee that are bad, or honest and ignorant of the handover, where it needed three.

What remains needs three bad keys of one committee, so it is now a limit, and that script is removed. [Retired keys are erased](../erasing-retired-keys.md).
