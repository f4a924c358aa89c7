# A network made with no flags could not be recovered

**Found by** the core's tester (a model).

**How it showed.** After `init` with no flags, the three replicas lost their data, with every certifier running and a backup 3 s old. `recover` refused. Neither `init` nor an alert had mentioned an archive.

**Cause.** Only `--hosts` insisted on a choice and warned. A network on one machine was taken for a toy.

**Fix.** `init` and `up` archive to `archive` in the network's folder, and `init` prints the place. `--archive none` gets the warning, the detail in `status` and the alert on one machine too, as does a network that an earlier release made without one. Insisting on the flag would have broken every script that follows the README.

**Test.** `TestANetworkMadeWithNoFlagsOutlastsItsReplicas`.

**Cost.** A local network writes each spend again to the archive, and once for each seat. The roster names the archive by its absolute path, so a network whose folder is moved waits at its next start until `archive set` gives it the new path. On the same disk, the archive does not outlast that disk; the help says so.
