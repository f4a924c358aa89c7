# A rotation from a folder that missed the last one keeps nodes from starting

**Found by** the tester of the operator's tools (a model), on real processes.

**How it shows.** On many machines, the operator restores a backup from before a rotation, and skips the manual's step of copying a node's `operator.json` into it. `rotate` then never ends, and a node that has been given its file no longer starts.

**Cause.** The new file lacks the key that signed the nodes' roster. `newestTrust` learns of that only from folders beside the operator's.

**Fix.** A roster names the operator's key and its former ones. A stored roster now also counts as intact if the key that it names signed it, and replaced one of the file's former keys. It is believed no more than a former key's. The new key's first roster lists the missed key as a former one, if three certifiers do.

**Rejected, on paper.** Refusing when the certifiers turn the folder's key away. A thief's roster can make them do so too, and that is when a rotation must work.

**Test.** `TestARotationFromAnOutdatedFolderKeepsNoNodeFromStarting` failed before.

**Cost.** A node no longer refuses an `operator.json` from a rival rotation of an earlier key. That stopped no thief, as the file holds only public keys. One that the stored roster has outdated is still refused.
