# `spend` named a refusal's kind twice

**Found by** a stranger who followed the runbook, a model.

**How it showed.** In a pause it printed `refused: no quorum: no quorum: rounds are paused`.

**Cause.** The command starts a reason with its kind, for scripts to match, and two of the gateway's texts start with it too.

**Fix.** The command leaves out the gateway's. `TestAReasonNamesItsKindOnce` covers it.

**Cost.** None.
