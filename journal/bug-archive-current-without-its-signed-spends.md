# The archive is `current` and intact without a round's signed spends

**Open.** I read the code, and did not try a fix.

**Found by** the core's tester (a model).

**How it shows.** One object in `spends/` is lost after the logs were trimmed. `status` says `current`, `archive check` says intact, and no new mirror can pass that round. Recovery is not affected.

**Cause.** Replicas read signed spends back only while their logs could mend them, and `archive check` never reads or lists them.

**Why it is not a small fix.** The manual lets an operator delete old `spends/` objects, and a lost oldest object looks just like that. Reading them all is 234 bytes for every spend ever made.

**A design.** `archive check` lists `spends/` against each shard's chain of runs, and names each object that a run with leaves lacks, as a problem that a recovery gets past. An operator who prunes says up to which round, with a flag; that is an upgrade step. A second lane of the archiver does the same listing at the sweeps' rate, for `status`. It must not clear `Based`: nothing can mend such a hole, so the seats would keep everything until they refused spends. Only a second copy of the archive would prevent the loss itself.
