# A spend's proof stopped verifying offline after one replacement

**Found by** the tester of the clients' known limits, a model. The manual had admitted it.

**How it showed.** A wallet stored the proof of a spend, made with all seven certifiers up. One signer was replaced, and with the new
`network.json` the proof needed a refresh.

**Cause.** A finished epoch's round needs five signers who still sit, and a round was announced at its fifth vote.

**Fix.** The plan was to ask for only three, once votes were final. That is [not safe](bug-retired-key-completes-abandoned-round.md#what-remains-and-why).
So the proof gets more votes. At the fifth commit vote the sequencer waits up to 100 ms for the seats that have answered in this ballot.
Those votes wait for no disk, so they come close together. A seat that misses the wait is left out of it until it has been in time
again. The votes are in the stored round, so mirrors have them too, and every released verifier reads seven.

A datagram's answer drops to five votes if seven would cost a lookup another datagram, or a spend a third.

**Test.** `TestARoundHasSevenVotesUnlessASeatIsOverATenthOfASecondLate`. The test of late votes now delays two seats, as a prompt sixth
is no longer late.

**Cost.** 130 bytes in each certificate, and two more signatures for each verifier to check. A spend's answer on a small tree may take
two datagrams in place of one. A round waits for its slowest prompt seat, so a liar can add up to 100 ms to each. A seat that dies
costs that once.

**What remains.** A proof that an earlier release made has five votes, and so has one made while two seats were down or far away. If one
of its signers is replaced it needs a refresh: it then has four sitting signers, as a forgery can.
