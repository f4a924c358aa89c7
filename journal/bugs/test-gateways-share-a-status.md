# Two gateways in a test shared one status message

**Found by** a run with `-race`, in `TestAGatewayThatIsBehindAProofDoesNotGetItCalledFalse` and `TestARefreshTakesNothingFromAGatewayThatIsBehindTheFile`. Neither was seen to fail without it.

**Cause.** They lower the round in each status for one gateway. `gatewaytest` gave both gateways the same message, so the other could read the lowered round too.

**Fix.** Each gateway gets its own copy.

**Test.** Those two, with `-race`.

**Cost.** None to the product.
