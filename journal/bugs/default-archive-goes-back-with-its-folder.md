# The default archive went back with a copy of the network's folder

**Found by** a model's review of [the default archive](default-network-has-no-archive.md).

**How it showed.** A stopped network's folder was copied, the network ran on, and the copy was put back. Every node answered, the archive had nothing later, and a state was certified twice with no question.

**Cause.** The nodes knew that their data was a copy, and took the archive for a witness although it was part of that copy.

**Fix.** A replica on copied data does not go by an archive that lies in the network's folder. Unless [four certifiers](one-idle-node-turns-off-the-copy-guard.md) are on their original files, it waits for `resume`, as a restored network does.

I thought of moving the default outside the folder. Deleting a network would then leave its archive behind, and a snapshot of the one disk would take both all the same. Telling a copied archive by its files' times of birth fails for a copy that is written over the same files.

**Test.** `TestACopyDoesNotGoByAnArchiveThatCameWithIt`.

**Cost.** A network with the default archive that is replaced by its own copy, at the same path, needs `resume` once.

**What no fix can reach** is a snapshot of the disk: see [going back unseen](../going-back-unseen.md).
