# `rotate` erased the gateways from every `network.json`

**Found by** the tester of the operator's changes (a model).

**How it showed.** The gateway had been replaced twice since the operator's backup. A rotation from that backup exited with 0 and wrote `"gateways": null` everywhere.

**Cause.** The operator's file has one URL for each gateway number. Unknown gateways were appended, so past a gap a URL landed under the wrong number, and was then dropped as a stranger's.

**Fix.** URLs are placed by number, and a gap gets none.

**Test.** `TestAGatewayKeepsItsURLPastAGapInTheNumbers` failed before. **Cost.** None.
