# `check` called a certifier damaged that it might not read

**Found by** the tester who tried other systems' reported accidents (a model).

**How it showed.** With `data/` owned by root, the node's user was told DAMAGED, and to move the data aside, which would have cost the seat its promises.

**Cause.** Every error but a missing file was listed as damage. A failed read was too, since the check read through the guard.

**Fix.** A third verdict, *cannot tell*, with exit code 9. It names no damage at all, since one unreadable file makes others look wrong: without its handovers, a ballot is of an unknown epoch.

**Test.** `TestAFileThatCannotBeOpenedIsNotDamage`, which failed before.

**Cost.** A lasting bad sector is also *cannot tell*, and hides other damage from that check.
