# A wallet never reached a gateway that takes only HTTPS

**Found by** the second tester of the clients (a model).

**How it showed.** One gateway was listed under a proxy's URL, and the other was cut off. Every wallet with default options ended *unknown*. Both SDKs.

**Cause.** The change to HTTPS was for the whole request, and any reply by datagram ruled it out, even a refusal.

**Fix.** After *no quorum* with no word from a shard, a gateway whose Hello drew nothing is called by HTTPS. If it cannot be reached, datagrams go on.

**Test.** The traces "a gateway that takes no datagrams is called when the other has no quorum", and "datagrams go on if that gateway takes no call either".

**Cost.** While a shard and a gateway are both down, phones try to connect to that gateway.
