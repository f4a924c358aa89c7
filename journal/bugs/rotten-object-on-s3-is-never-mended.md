# An object that its S3 server could not read was never mended

**Found by** the tester of the operator's tools, a model.

**How it showed.** One bit flipped in MinIO's own file of a base. Replicas retried the read for ever, and `status` said `copying`. When the shard was then lost, `recover` could not rebuild that subtree. An old round's object stopped it too, though the certifiers had the round.

**Cause.** A server with checksums gives no wrong bytes: it refuses, or breaks off. Only a disk's own errors counted towards the six failures that make an object damaged, so on S3 this was an outage for good. Earlier tests had flipped bits by a PUT.

**Fix.** `InternalError`, `SlowDownRead` and an answer that breaks off count too. A read first asks for the rest of a broken answer, for as long as that gets further, so that a link which cuts long answers is not taken for damage.

**Test.** `TestAnObjectThatItsServerCannotReadIsAHole` failed before.

**Cost.** A server that fails some objects for half a minute, while `archive.json` reads, gets them or new bases written again. `SlowDownRead` is no longer waited out as throttling.
