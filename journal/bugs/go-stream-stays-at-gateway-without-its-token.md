# A Go stream stayed at a gateway that lacked its token

**Found by** the tester of the clients' first fixes (a model).

**How it showed.** Its gateway died, and the next had an older `tokens.json`. Every spend was *unknown*.

**Cause.** An earlier fix made a refused opening a refusal, so that a bad token is told at once. That refusal was final.

**Fix.** That of [the closed gateway](clients-stay-at-a-closed-gateway.md).

**Test.** `TestAGatewayThatLacksTheTokenIsLeft`.

**Cost.** None beyond that.
