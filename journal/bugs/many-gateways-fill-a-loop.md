# Over sixteen gateways could fill a leader's loop

**Found by** a model that [checked the promises](../promise-check.md), by arithmetic.

**How it showed.** In a test with the real loop and the backlog of 200 gateways, the other peers' messages found no room. It was not run with 200 processes.

**Cause.** The loop's queue held 4,096 callbacks, and each gateway could take 256. With the queue full, a follower's connection got one message in for each pass through it, and so did each timer and job.

**Fix.** All gateways together may have 4,096 messages waiting, and the queue holds twice that. Up to sixteen busy connections, nothing changes.

**Test.** `TestManyGatewaysLeaveRoomInALoopForOtherPeers`.

**Cost.** A channel operation at each end of a gateway's message. The others' messages still wait behind up to 4,096. A queue that let them overtake was not built: it would change the order of work at every load.
