# Packed answers outgrew a link's backlog

**Found by** the reviewer of steps and reserves, a model, by reading.

**How it showed.** In a test of the transport, 48 packed messages of 1 MiB each waited at a gateway for one replica, whose backlog is 16 MiB. Only a lying replica packs so well.

**Cause.** A message was charged at the size in its frame's header, and then unpacked to as much as sixteen times that.

**Fix.** If it unpacks to more than it was charged, it gives that back and waits for room at its full size. Every message is charged at least 256 KiB, so a usual one pays one comparison. The unpacked size is in the message's head, which cannot be read before the first charge. So one message for each connection, of 1 MiB at most, waits uncharged.

**Test.** `TestPackedAnswersTakeTheBacklogAtTheirFullSize`.
