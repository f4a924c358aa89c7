# A rotation from a plain old copy lets a retired key back in

**Open. Found by** the model that fixed [the same after `restore`](retired-node-answers-its-way-back-in.md).

**How it shows.** The operator removes a gateway, goes back to an earlier copy of its folder that `restore` did not make, and rotates. Whoever has the gateway's machine starts it with the new `operator.json`. The certifiers then list the retired key again.

**Cause.** A rotation undoes what another copy of the keys did, as that may have been a thief. Only `restore` marks a folder as one that may have forgotten its own changes. A plain copy looks just like a folder whose keys were stolen.

**Not tried.** Asking for `--keep` or `--bring-back` whenever a retired key answers. That would close it, but the documented repair after a theft would then stop for a flag.

**Test.** `TestOpenARotationFromAPlainOldCopyLetsNoRetiredKeyBackIn` is expected to fail.
