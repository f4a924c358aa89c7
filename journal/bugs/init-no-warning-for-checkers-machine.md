# `init` did not warn of a machine that held three seats' checkers

**Found by** the tester of the operator's changes, a model.

**How it showed.** With three machines for checkers, `init` said nothing, and losing one of them stopped every spend.

**Cause.** The warning counted a seat as its certifier alone.

**Fix.** It tries each machine and each pair, and a seat that has checkers counts only if one of them is left.

**Test.** `TestRisksCountASeatsCheckers`. **Cost.** None.
