# A busy gateway refused an accepted spend that was called a first send

**Found by** [a review](../reviews/quorum-start-and-tables.md), by a model.

**How it showed.** A wallet that was restarted or restored sent an accepted spend again, and a busy gateway said *refused*.

**Cause.** The Go SDK marked a spend `first_send` if it knew of no earlier send, and the gateway then [skipped its inquiry](../first-sends.md) at the shard. Not knowing of a send was taken for there being none.

**Fix.** The gateway always asks, and the SDK sets no mark. The field stays in the schema with no effect, so programs that set it still build.

**Test.** `TestABusyGatewayFindsAnAcceptedSpendThatIsCalledAFirstSend` failed before. It replaces the two tests that required the shortcut.

**Cost.** Each such refusal asks a follower again, with 14 bytes. The shortcut had gained 3 to 10 points of capacity in a simulated surge, and none on real processes.
