# `check` called a certifier damaged if its first start was killed

**Found by** the tester (a model) of the operator's tools, who wiped a certifier, started it and killed it. `check` said that `fence` was missing.

**Cause.** A first start makes an empty `ballot` and then `fence`. [The check](check-calls-certifier-without-votes-intact.md) took any `ballot` as a sign that the certifier had run.

**Fix.** Only a `ballot` that holds something is such a sign. `fence` and `kept/` still are.

**Test.** `TestACertifierKilledBetweenMakingItsFirstFilesIsNotDamaged` fails without it.

**Cost.** A lost `fence` passes if the certifier has never stored a promise, a vote or a round, and has kept nothing.
