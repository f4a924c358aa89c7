# A gateway with a hung disk ignored revocations

**Found by** the tester of the core, a model, on real processes.

**How it showed.** A gateway's data disk was frozen, and a certifier was replaced. From then on a revoked token went on spending and a new one was refused, while `/readyz` passed.

**Cause.** One goroutine stored the handovers, with a sync, and did all other periodic work: tokens, certificates, streams and catching up.

**Fix.** That goroutine touches no disk. Storing and rereading each run apart, one at a time, and it waits 100 ms at most for either (`gateway/files.go`). If rereading itself hangs for ten seconds, as on a lost network share, the gateway honours no token and is not ready until it ends.

**Tests.** `TestAHungDiskDelaysNoRevocation` failed before. `TestTheGateOpensAgainAfterAReadThatHung`. A simulated clock cannot pass a real read that hangs, so that was tried on real processes, with a pipe in the file's place.

**Cost.** A gateway whose own folder cannot be read takes no spends after ten seconds. One that stops does not wait for a slow write, and may ask for those handovers again.
