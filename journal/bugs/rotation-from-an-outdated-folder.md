# A rotation from a folder that missed the last one keeps nodes from starting

**Open. Found by** the tester of the operator's tools (a model), on real processes.

**How it shows.** On many machines, the operator restores a backup from before a rotation, and skips the manual's step of copying a node's `operator.json` into it. `rotate` then never ends, and a node that has been given its file no longer starts.

**Cause.** The new file lacks the key that signed the nodes' roster. `newestTrust` learns of that only from folders beside the operator's.

**Rejected, on paper.** Refusing when the certifiers turn the folder's key away. A thief's roster can make them do so too, and that is when a rotation must work.

**Test.** `TestOpenARotationFromAnOutdatedFolderKeepsNoNodeFromStarting` is expected to fail.
