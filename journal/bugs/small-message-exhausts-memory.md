# A small message could exhaust a node's memory

**Found by** a review of the libraries' behaviour, by a model, which fixed it only for certifiers' messages.

**How it showed.** 100 KB of nulls from a replica or gateway decoded to 48.8 MB, and a message may be 4 MiB. Writing the test showed that
the certifiers' bound had a hole too: an empty `Roots` allocates 8 KB before it is refused, so 66 KB took 17 MB.

**Cause.** The decoder allocates a whole slice from its length, and a one-byte item becomes a whole struct. Counting items cannot bound
that, as a list of numbers is rightly long.

**Fix.** Before decoding, the message is walked beside its Go type, and refused if it would take over 16 times its size. Honest ones take at
most eight.

**Tests.** `TestNoPeersSmallMessageTakesMuchMemory`, `TestTheDensestHonestMessagesDecode`. The simulation decodes every message this way.

**Cost.** A second pass over each message's head. Bulk bytes are not walked.

**What remains.** A replica may send a frame of 128 MiB, one at a time on each lane. That takes only its own size.
