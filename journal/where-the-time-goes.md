# Where the time goes, at full size

## The questions

Written before the first run.

The main job is 150,000 spends a second on two billion leaves, in four sites 30 ms apart. Three replicas of that tree take 456 GB, and the load takes more than 32 cores, so one machine cannot answer these:

1. Of a spend's wait, how much is each phase, and how far is that from the least that the distances allow? Are the machines busy, or waiting? Which are last, and why?
2. What does the loss of a site with two seats cost at that load?
3. At what rate does this layout give way, and what gives way first?

The layout is the smallest that holds the tree: a machine has 24 GB free, so eight shards of three replicas.
