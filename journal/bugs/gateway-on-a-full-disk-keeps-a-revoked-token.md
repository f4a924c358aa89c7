# A gateway on a full disk went on serving a revoked token

**Found by** the tester of joined machines, a model, on real processes.

**How it showed.** One gateway's disk was full. `token revoke` exited with 0, and said that the machine "did not answer, and will get this from the other gateways' machines". Thirty seconds later that gateway certified a spend with the token, and `status` named no problem.

**Cause.** The machine's service dropped an edition that it could not store, and a gateway learns of tokens only from a file. The operator took the machine's report of the failure for silence.

**Fix.**

- The service takes an edition into memory first, under a lock that no write holds, and stores it later. It follows a rotation of the operator's key in memory too, for this purpose alone.
- It knows which file each gateway has. If that allows something which the newest does not, and the write fails or takes 3 s, it kills the gateway (`machine/guard.go`). It starts none until the write succeeds. So `status` shows the gateway as down, and `machine list` says why.
- A command exits with 1 if a machine says that it cannot store the list. That also covers a service of the last release, which stops nothing.

| Option | Result |
|---|---|
| Only fail the command | The token still works, and a machine that hears from the others tells nobody |
| Delete the gateway's file | Works on a full disk, but not on a read-only or hung one |
| Have the gateway fetch the list from the service | It would go on serving. But it needs a second source of tokens in the gateway, and a message between two releases. Not built |
| Stop it for any list that it lacks | `token add` would then stop a network whose gateways' disks are all full |
| Stop it gracefully | It may hang on the same disk |

**Cost.** Such a gateway serves nothing until its disk is mended, not even reads. Any change to an existing token's or maker's terms counts as a withdrawal.

**What remains.** A service that restarts on such a disk has forgotten the edition. It asks the other gateways' machines for a second before it starts a gateway, and every 2 s afterwards. If none answers, the gateway runs on the old list until one does. A gateway that another unit started in the machine's folder is not stopped, and the machine reports that.

**Tests.** `TestAGatewayStaysDownWhileARevocationCannotBeWritten`, `TestAServiceThatRestartsOnAFullDiskStartsNoGatewayOnRevokedTokens`, `TestAGatewayIsKilledIfTheWriteOfARevocationHangs` and `TestARevocationThatAMachineCannotStoreFailsAndStopsItsGateway`.
