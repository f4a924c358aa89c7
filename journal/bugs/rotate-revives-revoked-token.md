# `rotate` brought back a gateway that honoured a revoked token

**Found by** the tester of the operator's changes (a model).

**How it showed.** A thief removed a gateway. The operator revoked a token and rotated, and the gateway came back with its old `tokens.json`.

**Cause.** Token commands wrote only to gateways that serve in the present roster, which was the thief's.

**Fix.** They also write to any removed gateway whose folder still lies among the nodes'. The operator's own removals move the folder to `retired`.

**Not chosen.** Publishing the tokens during the rotation. That would overwrite a gateway's file that had been changed on its own, which token commands refuse to do, as it could undo a revocation.

**Test.** `TestTokensReachAGatewayThatOnlyAStrangerRemoved` failed before. **Cost.** None.
