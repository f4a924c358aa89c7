# A spend's proof stopped verifying offline after one replacement

**Found by** the tester of the clients' known limits, a model. The manual had admitted it.

**How it showed.** A wallet stored the proof of a spend, made with all seven certifiers up. One signer was replaced, and with the new
`network.json` the proof needed a refresh.

**Cause.** A finished epoch's round needs five signers who still sit, and a round was announced at its fifth vote.

**Fix.** The plan was to ask for only three, once votes were final. That is [not safe](retired-key-completes-abandoned-round.md#what-remains-and-why).
So the proof gets more votes. At the fifth commit vote the sequencer waits up to 100 ms for the seats that have answered in this ballot.
Those votes wait for no disk, so they come close together. A seat that misses the wait is left out of it until it has been in time
again. The votes are in the stored round, so mirrors have them too, and every released verifier reads seven.

A datagram's answer [no longer drops them](gateway-keeps-a-proof-at-five-votes.md).

**Test.** `TestARoundHasSevenVotesUnlessASeatIsOverATenthOfASecondLate`. The test of late votes now delays two seats, as a prompt sixth
is no longer late.

**Cost.** 130 bytes in each certificate, and two more signatures for each verifier to check. A spend's answer on a small tree may take
two datagrams in place of one. A round waits for its slowest prompt seat, so a liar can add up to 100 ms to each. A seat that dies
costs that once.

**What remains.** A proof that an earlier release made has five votes, and so has one made while two seats were down or far away. If one
of its signers is replaced it needs a refresh: it then has four sitting signers, as a forgery can.

## Why no verifier can take it

A second reader, a model, checked this. Take a proof with five votes, of which one is by the replaced key R.

- **Its bytes can be forged within the faults that we allow.** [R, two liars and two honest seats that missed the handover](retired-key-completes-abandoned-round.md#what-remains-and-why)
  can sign a round that is not in the history. Under an earlier release, two honest votes for an abandoned round do as well. Both
  have four sitting signers. A verifier sees only the proof and `network.json`, so it takes both or neither.
- **The proof cannot be given more votes when it is made.** With two seats down there are none, and rounds must go on. Waiting longer
  for slow seats only moves the 100 ms, and lets a liar slow every round by as much.
- **`network.json` cannot vouch for it.** The handover commits to every earlier header, but the path from this one did not exist when
  the proof was made. With no help from the proof, the file would have to tell each true header from a false one, which takes
  about 16 bytes a round at the least: 500 MB a year.

A refresh fetches what is missing, and needs a connection.

A later fixer, a model, played the forgery against two real certifiers: `TestOneRetiredKeyCanForgeFourSittingSigners`. Each of them sees what it would if seats 2 and 3 were down, when it must vote.

That fixer also weighed a rule that reads the handover's votes: take four sitting signers if no honest seat can have missed the handover. It fails twice. Two liars who withhold their votes from a round withhold them from the handover too. And a commit vote waits for no disk, so a seat that signed the handover may have forgotten it after a crash.
