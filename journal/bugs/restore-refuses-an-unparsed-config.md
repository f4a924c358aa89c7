# A backup whose `config.json` is now refused was not restored

**Found by** the fixer (a model) of [the same bug in other settings](earlier-backup-with-edited-settings-is-refused.md).

**Cause.** The backup was checked as a node's folder, which needs its `config.json` to pass today's stricter parser.

**Fix.** The check then uses only the members that say which node it is. The file is restored as it was, and `restore` says to mend it.

**Test.** `TestAConfigThatIsNowRefusedDoesNotCostTheBackup`.

**Cost.** None known. A file that is not JSON at all still stops the restore; no release could have taken a backup with one.
