# A proxy kept sending spends to a gateway that honoured no token

**Found by** the clients' tester (a model), on real processes.

**How it showed.** One gateway of two had a broken or missing `tokens.json`. Behind HAProxy, 81 of 100 spends were refused as unauthorized.

**Cause.** The gateway passed `/health`, and its quick refusals left it the fewest connections. Making a typo close a gateway had made that easy to meet.

**Fix.** A closed gateway tells its peers that it reaches no shard. It fails `/health` while a peer reaches all that it does. So if all are closed they still serve reads, and say what is wrong.

**Test.** `TestAClosedGatewayFailsItsHealthOnlyIfAnotherIsOpen` failed before.

**Cost.** A gateway that is meant to serve only reads, behind a proxy of its own, needs a `tokens.json` with no tokens in place of none.
