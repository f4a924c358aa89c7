# Fault runs gave up on the archive while other tests had the disk

**Found by** two runs of CI beside other work, at loads of 300 to 370 on 32 cores.

**How it showed.** `lose-each-shard` waited a minute for the archive to be current, and `power-cut-archive-away` four.

**Cause.** Each waits for 256 bases, which are synced one after another. The files' times show one to four a second, still coming when the wait ended.

**Not traced.** In the first run, `checker-planted` heard *unknown* for a refusal, and `leader-deaf-to-checkers` kept the lead for 8.1 s.

**Fix.** CI plays the faults after the other tests, and not beside them. No limit, seed or load has changed, and no test forces the failure.

**Cost.** CI takes a few minutes more.
