# A gateway that could not read its newest round answered that it had none

**Found by** the tester of the core's known bugs (a model), who also pointed at the certifier.

**How it showed.** Copies rightly waited for the gateway. Reads of its `data/newest` failed for 3 s at its start, it answered with round 0, and a state was certified twice.

**Cause.** Any error left the genesis as its newest round, and the file was next opened only to be overwritten. A certifier passed over every error in reading its ballot in the same way, and vouched as intact with round 0.

**Fix.** The gateway answers that it cannot read, which a cold start waits on, and tries again each second. It overwrites the file only if that was read and is damaged, and then with a verified round. A certifier that cannot read its ballot stops. If the bytes were read and are beyond correction, it starts as a wiped one. A replica whose last rounds are unreadable, or were cut off, says so too, and holds itself as well as the others. One that only lost rounds which another node has holds nobody.

**Tests.** `TestAGatewayThatCannotReadItsRoundVouchesForNothing`, `TestAGatewayReplacesADamagedRoundOnlyWithAnother`, `TestAReplicaThatCannotReadItsLastRoundsVouchesForNothing` and `TestACertifierThatHasLostItsRoundVouchesForNothing`.

**Cost.** A gateway or replica with a bad disk holds a cold start. A gateway serves its clients all the same.
