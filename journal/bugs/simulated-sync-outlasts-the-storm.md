# A simulated sync outlasted the storm

**Found by** new seeds of theme 79. In 79000200004 a replica was still loading its tree 50 s after every fault had ended.

**Cause.** The fault had not ended. A job's delay was fixed when it ran, at 66 s for each of its syncs, and healing did not cut it short.

**Fix.** A sick job ends with the storm at the latest. That seed is its test, and the product did not change.
