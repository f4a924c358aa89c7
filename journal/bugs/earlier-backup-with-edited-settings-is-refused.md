# An earlier release's backup was called damaged for an edited setting

**Found by** the tester of backups (a model).

**How it showed.** A `tokens.json` that left out a member, which three releases accepted, made `restore` refuse the operator's only spare of its keys.

**Cause.** The restore required every file to pass today's stricter parser, though the checksums showed that the bytes were as they had been taken.

**Fix.** `tokens.json` and `up.json` are restored as they are, and `restore` names each that must be mended.

**Test.** `TestASettingThatIsNowRefusedDoesNotCostTheBackup`.

**Cost.** None.

A `config.json` that this release cannot parse [was left for later](restore-refuses-an-unparsed-config.md).
