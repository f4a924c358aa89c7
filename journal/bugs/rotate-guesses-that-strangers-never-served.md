# `rotate` shut out the only copy of a certified spend

**Found by** a tester (a model) who tried the losses that this journal had listed as left.

**How it showed.** Another copy of the keys moved both followers, a spend was certified, and it moved the leader. The new machines lost power, and the old leader was restored from a backup of the same term. With no `--force`, `rotate` shut out the silent replica that alone had the spend.

**Cause.** A silent stranger could go without a ready majority if the displaced replicas' last cuts suggested that strangers had never served. That rule had been [wrong](rotate-evicts-briefly-silent-holders.md) [twice](rotate-evicts-silent-followers.md) before. It had a second known hole: a stranger that was elected, accepted spends, and fell silent before any cut of its term was certified.

**Fix.** The rule is deleted, which closes both holes. A stranger goes only once a majority of its shard has the data without it, or on the operator's word. The manual had always said so.

**Not chosen.** Requiring that each old folder has seen the newest cut closes only the first hole, as cuts do not show accepted spends. The seats' marks do, but a stranger that the operator cannot reach may take another spend between the look and the roster.

**Tests.** `TestARotationKeepsSilentStrangersBesideALeaderThatHasGoneBack` failed before. `TestRotationUndoesARosterThatNothingCanFollow` expected the guess. To the operator its network looks just like the second hole, so it now requires that `rotate` waits and names `--force`, and then all that it did before. The deleted function's test went with it.

**Cost.** If a thief has given most of a shard's names to keys that nobody runs, the shard stays stopped until the operator adds `--force`, which the waiting command names.
