# Clients stayed for good at a gateway that lacked their token

**Found by** the tester of the clients (a model).

**How it showed.** One gateway of three came back with no `tokens.json`. A third of all clients had every spend refused, with a good token. Both SDKs.

**Cause.** One gateway's *unauthorized* was final, and moved the client nowhere. Each gateway has its own copy of the tokens, so it speaks only for itself.

**Fix.** A request asks the other gateways with no pause, and the client moves to one that serves. A Go stream does so when it opens too.

**Test.** `TestAGatewayThatLacksTheTokenIsLeft`, and three traces. TypeScript's test of a bad token after a lost try now counts one more try.

**Cost.** A bad token is reported after a round trip to each gateway, and about 1.4 s later if one is silent.
