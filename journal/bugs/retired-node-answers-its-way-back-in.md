# A retired node could answer its way back into the roster

**Found by** the model that fixed [rotations from an old folder](rotate-from-an-old-folder-revives-nodes.md), which listed it as a limit.

**How it showed.** The operator removed a gateway, lost its own folder, restored an older backup and rotated. Whoever had the gateway's machine started it with the new `operator.json`. The command exited with 0, and the retired key was listed again.

**Cause.** An answer under the new key was taken as the operator's word that the node was wanted. But that file holds only public keys, and the operator shows the new one to whatever listens at the old address.

**Fix.** `restore` marks an operator's folder until its next rotation. If a retired key answers such a folder, `operator rotate` stops and asks for `--keep NAME` or `--bring-back NAME`, as it does for the archive. A folder that was never restored knows its own changes, so the repair after a theft needs no flag, and nor does a lost node.

**Test.** `TestARestoredFolderAsksBeforeItLetsARetiredKeyBackIn` failed before.

**Cost.** One empty file, and one more run of the command after both a theft and a restore. The nodes already refuse the old key meanwhile.

**Limits.** A plain old copy of the folder has no mark, and nor has one that an earlier release restored. Each looks just like a folder whose keys were stolen. So [every folder now asks](rotation-from-a-plain-copy-revives-a-key.md), and the mark is gone.

**A retired key could still read the roster,** [until that was fixed](node-that-missed-its-retirement-runs-on.md). That gave away no secret. Two lying certifiers have the roster within the fault model, so nothing may rest on hiding it. Peers' ports want a listed key, and an archive's URL that holds credentials is refused.
