# A gateway whose link had just healed said *unspent* of a certified state

**Found by** a tester of the clients, a model.

**How it showed.** A gateway and a follower were cut off, and the link healed. Lookups that were under way got *unspent* as of a round
from before the cut, up to 11.6 s after the spend's proof.

**Cause.** The gateway asked whether it was in touch when the proof came, and not whether the proof was of the round that it was in
touch about.

**Fix.** It notes its newest round while it is out of touch, and as it comes back. It passes on no *unspent* from before that round.

**Test.** `TestAGatewayThatIsBackInTouchPassesOnNoUnspentFromBefore`.

**Cost.** Those lookups are refused, and the SDKs ask again.
