# A file that root replaced became root's

**Found by** two testers, both models. The gateway's tester saw `sudo keelstone token revoke` exit with 0 while the token still spent. The
tester of the fix to `--out` saw root's `refresh` take a proof from its owner, which the last release did not do.

**Cause.** A file is replaced by writing a new one and renaming it, and the new one was the writer's. With mode 0600 its owner, or the
gateway, could no longer read it. Making `--out` safe against a full disk had brought the same mistake there.

**Fix.** The one routine that replaces plain files gives the new file the old one's owner and group, as far as the system allows. `--out`
now also tries its folder before anything is sent, and spares a private key that is bare hex or a JSON Web Key.

**Tests.** `TestAReplacedFileKeepsItsOwner`, `TestOutRefusesAFolderThatItCannotWriteBeforeAnythingIsSent`, `TestOutSparesAKeyInAnyForm`.

**Cost.** Two system calls a file. A file that holds nothing but one hash is taken for a key by `--out`.

**Not taken.** Giving a *new* file its folder's owner: root's `keygen` in a user's folder would hand that user the key.
