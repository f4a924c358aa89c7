# A new phone waited 13 s at a gateway that was cut off

**Found by** the author of the rules for silent gateways, who measured it (a model).

**How it showed.** The gateway had accepted the spend, and then lost every node. It still answered probes, and a new client has no budget for a second try.

**Cause.** The gateway held the spend, though it could hear of no outcome.

**Fix.** A gateway that has lost touch, and hears no replica of the shard, answers *unknown*. The client then asks another.

**Test.** `TestAGatewayThatIsCutOffLetsGoOfASpendThatItHasAccepted` took 13 s before.

**Cost.** A client with one gateway polls it during such a cut, where it waited.
