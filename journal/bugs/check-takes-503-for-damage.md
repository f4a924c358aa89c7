# `archive check` took a passing 503 for damage

**Found by** the archive's tester (a model).

**How it showed.** S3 refused one listing or one base, and a sound archive was "DAMAGED" or "CANNOT recover".

**Cause.** The reader goes past an object that it cannot read, which is right for a recovery, and lists it with the damaged ones. The check reported that list.

**Fix.** If any read failed, the check gives no verdict: it exits with 1, says that it cannot tell, and names the read. An answer from S3 that breaks off is asked for again, up to four times in all.

**Tests.** `TestACheckGivesNoVerdictOnWhatItCouldNotRead` and `TestS3AsksAgainForAnAnswerThatBreaksOff`.

**Cost.** A lasting bad sector under a folder also gets "cannot tell", with the file's name.
