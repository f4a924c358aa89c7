# `archive set` never caught up with short rounds in a distant bucket

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** With rounds of 250 ms and 40 ms for each request to S3, the replicas kept the archive current. But `archive set` copied 2.5 runs a second while 4 came, so it refused to move to the copy.

**Cause.** It made eight requests in a row for each run: two reads, three to find where the copy's chain ends, and three to write.

**Fix.** It reads each run, and checks the copy's label, while it writes the one before. It does not look for the chain's end after a run that it has just added there: another writer's next run would have the same name, and only one can create that. Three requests in a row are left, which a replica makes too.

**Not done.** Writing several runs at once would be faster still, but a command that was killed would leave holes in the chain.

**Test.** `TestACopyInADistantBucketGainsOnShortRounds` allows the time of four requests for a run. It took eight before.
