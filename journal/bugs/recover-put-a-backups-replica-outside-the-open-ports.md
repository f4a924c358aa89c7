# `recover --backup` put the only replica with data behind the firewall

**Found by** the tester of the operator's tools (a model), on real processes.

**How it showed.** With only each joined machine's range of ports open, the command shut the old replicas out, and then said for ever that the new one did not answer. It named no port.

**Cause.** A backup travels in a folder that the command writes, so that replica was placed like one on a machine that has not joined: at the next port above every machine's range.

**Fix.** It gets a free slot in its machine's range. The roster still does not list it as that machine's node, or the service would write a keyless folder in the place of the one that is to be copied. The wait now names each silent replica's address.

**Test.** `TestABackupsReplicaListensWithinItsMachinesPorts`. Before, the replica was at port 31068, on a machine with 31000 to 31016.
