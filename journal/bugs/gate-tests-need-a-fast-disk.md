# TypeScript's gate tests needed a fast disk

**Found by** a run on crowded cores, with nodes built to add 150 to 250 ms to each sync for 60% of the time.

**How it showed.** Three tests got *undecided* for some of their hundred tickets. None said why.

**Cause.** The network had rounds of 250 ms. A shard begins to refuse spends once its oldest has used five of its ten rounds, which was 1.25 s here, and a spend needs several syncs in a row. When one of the three was run again, the leader counted 22 in `shed_total{bottleneck="rounds"}` and shed nothing else. So the gates were right. These scans overlap, and so there is always an older spend.

**A wrong guess.** We first suspected the gateway's own limit. It had set none.

**Fix.** The network has the default round of 1 s. The timeouts of "a scan that timed out is admitted at the next" still span two rounds. No assertion changed, and an undecided scan now shows its reason.

**Test.** With every sync of the nodes that slow, all 22 passed, in one run.

**Cost.** The file takes longer. A network with rounds of 250 ms still sheds a light load on such a disk.
