# A restore that was killed would not run again

**Found by** the tester of backups (a model), who also saw a bare `lstat` error when `data` was a link to nothing.

**Cause.** The data was moved in first and the settings after. A kill between left a folder that was neither empty nor a node's. A kill just before left a link to nothing.

**Fix.** The data comes last. Settings without a `config.json` are allowed if each has the backup's own bytes. A link to nothing is followed if a killed restore's staging folder lies beside its target. Otherwise it is refused by name, since its disk may not be mounted.

**Tests.** `TestARestoreThatWasKilledAmongItsRenamesRunsAgain` builds what each kill leaves; it kills no process. `TestALinkToDataThatIsNotThereIsNamedUnlessARestoreTookItAway`.

**Cost.** A folder with another node's stray settings is refused only once the backup has been unpacked. A kill can leave a node's folder with no data; it is marked as having run, so that node waits as a wiped one does.
