# A rotation forgot the network's sites

**Found by** a model, by reading, and shown by the commands on a simulated network.

**How it showed.** `sites set` was run from an operator's folder that had once been restored. `operator rotate` then exited with 0, and no node had a site. Later changes would not have been checked against the loss of one.

**Cause.** A folder that has been restored or rotated keeps its own changes apart, and a rotation starts from those. `noteOwn` recorded new keys, restarts and the archive, but not sites.

**Fix.** It records each site that the folder sets, and nothing else of that entry, which a thief may have changed.

**Test.** `TestARotationKeepsTheSitesThatARestoredFolderSet` failed before.

**Cost.** None. Sites that an earlier release set from such a folder are not in its record, so the next rotation still drops them. The changelog says to set them again.
