# `keelstone check` passed an empty `reached.json`

**Found by** an earlier tester (a model), as a lead.

**How it showed.** The real command called the operator's folder intact, though `recover` cannot read that file. It did the same for `own.json`, `displaced.json`, `former-archives.json` and a certifier's `checkers.json`.

**Cause.** The check has a list of files, and these came later.

**Fix.** It reads them as their commands do, and also `checkers-newest.json` and `attest.key`. A backup and a restore do not, since a damaged record must not keep an operator from the keys beside it.

**Test.** `TestAnEmptyRecordIsDamage` failed before, for each file. **Cost.** None.
