# A rotation from an older backup never reached joined certifiers

**Found by** the tester who followed other projects' field reports, a model, on real processes.

**How it showed.** The operator's folder went back to a copy from before the last rotation. With `operator.json` in every machine's folder, the command waited for five certifiers for ever.

**Cause.** A machine's service gave a node the file only if that named the node's key as a former one. The old copy has never heard of that key, and learns it only from certifiers that have the file. The second file, which names the missed key, has the same new key as the first, and would not have been passed on either.

**Fix.** The service also passes on a file with the same key and more former ones. If neither file knows the other's key, and the machine's has yet to count, the one that was written last stands (`supersedes` in `machine/nodes.go`).

To let the machine's file always win there was rejected. A file left over from an abandoned rotation would then overwrite one that the certifier's operator had since put in the certifier's own folder.

**Cost.** That one case goes by the files' times. A file that is copied with an older time kept must be touched, or put in the certifier's own folder.

**Tests.** `TestANodeGetsTheMachinesOperatorFileUnlessItsOwnIsLater` and `TestARotationFromBeforeTheLastReachesJoinedCertifiers`.
