# The explorer blamed the gateway for a pause

**Found by** a model that tried the network as an operator.

**How it showed.** With rounds paused, a lookup of an unspent state said "The gateway gave no proof".

**Cause.** No gateway may say *unspent* while three seats are down, and the page had one title for every failure.

**Fix.** In a pause it says that the state has no proof until rounds resume, and that this says nothing of whether it is spent. A false proof or a fork is still blamed on the gateway.

**Left.** With five down, the page cannot tell a pause from a gateway that is cut off, and keeps the old title. Our first test asked for that case, which needs a diagnosis that this release lacks, and failed.

**Test.** "with three certifiers down a lookup says that rounds are paused, and does not blame the gateway". **Cost.** None.
