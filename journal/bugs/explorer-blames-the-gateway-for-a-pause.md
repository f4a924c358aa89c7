# The explorer blamed the gateway for a pause

**Found by** a model that tried the network as an operator.

**How it showed.** With rounds paused, a lookup of an unspent state said "The gateway gave no proof".

**Cause.** No gateway may say *unspent* while three seats are down, and the page had one title for every failure.

**Fix.** In a pause it says that the state has no proof until rounds resume, and that this says nothing of whether it is spent. A false proof or a fork is still blamed on the gateway.

With five down, the page cannot tell a pause from a gateway that is cut off. It then names both causes, and blames neither.

**What failed.** Our first test had five down and failed, and we eased it to three. A second reader (a model) objected, so that case was fixed too.

**Tests.** The two in `explorer.test.ts` with three and five certifiers down. **Cost.** None.
