# A cancelled replacement could still be certified

**Found by** the model that wrote `certifier replace --cancel`, as a limit of [its design](../cancelling-a-replacement.md).

**How it showed.** It had not been seen. Once five certifiers have the new roster, the command waits until a round is certified beyond the
three in flight, and then reports success. A lying sequencer can have any number of rounds prepared and none certified, with the handover
last. It then certifies them one by one, and the handover after the command has ended.

**Cause.** "Three in flight" was the sequencer's habit, and no voter's rule.

**Fix.** A certifier votes for a handover only within three rounds of the newest certified round that it knows. Otherwise the Prepare
waits, as it does for a missing parent. The five who prepared a handover and the five who answer the command share an honest one. It voted
before it took the new roster, and it gives its newest round after that, so the handover is at most three rounds past the command's.
A certified round beyond that, in the same epoch, rules it out, as all certified rounds lie on one chain. The command did not change.

Asking the certifiers what they have prepared was considered and not built. A voter keeps only its newest vote in the present ballot, and
a sequencer can keep prepare votes of an earlier one.

**Test.** `TestAHandoverGetsNoVoteBeyondTheRoundsInFlight` got the vote without the fix. The whole attack was not played on real processes:
no fault control makes a sequencer prepare so far ahead. The simulation has no theme for it.

**Cost.** A certifier that has missed the last rounds' certificates votes for a handover only once it has them. If its vote is needed and
they do not come in time, the attempt fails, and the handover is tried again after 30 s.
