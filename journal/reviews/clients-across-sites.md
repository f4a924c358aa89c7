# What clients saw across sites

A tester who wrote none of the code recorded what clients sent and got back while joined machines failed, and checked the record against each promise.

## What was found

**A shard that is catching up can call a dead spend *too late*.** Its leader sets deadlines by the newest round that it has heard of, but proves an expiry only from a round that it has applied. So a spend whose last round lies between the two is refused, where the manual promises *expired* with a proof. The refusal is true, since that signature can never be certified.
