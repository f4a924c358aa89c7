# A gateway stayed ready after its intermediate certificate had lapsed

**Found by** a tester (a model), on real processes.

**How it showed.** Every client was refused. `/readyz` stayed 200, and the expiry metric gave a year, so no alert came before or after.

**Cause.** Only the dates of the gateway's own certificate were read.

**Fix** (`conns/validity.go`). The gateway builds the paths that a client can: through `tls.crt`, to a root in `network.json` or the system's. It is ready while one is in date, and the metric gives the end of the one that lasts longest. `status` names the certificate that has lapsed. A new file with a lapsed intermediate no longer replaces one that works.

| Option | Why not |
|---|---|
| The first end of any certificate in the file | It misses a root that lapses. And chains often carry a lapsed cross-signature or an old root that no client needs: every gateway would leave its load balancer at once, for nothing |
| `x509.Certificate.Verify` alone | It gives no date for a chain that fails, and fails for a root that only the clients have |

**Test.** `TestAGatewayIsReadyForAsLongAsClientsTakeItsChain` compares readiness with Go's own verdict on nine chains.

**What remains.** If the gateway knows no root of its chain, it follows the file as far as that goes. A lapsed cross-signature at its top then counts, though clients may not need it: take it out of the file.
