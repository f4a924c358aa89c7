# A proxy's web page passed for an empty bucket, and its 404 for a missing object

**Found by** the testers of the rollback guard and of the archive, both models.

**How it showed.** For three seconds a proxy answered the bucket's listings with 200 and its welcome page. Nodes on empty disks took the
archive for unused, began again at round 1, and certified a spent state to a second payload. Behind the same page, `archive check`
called an archive intact that had lost all its signed spends. A proxy's own 404 made a sound archive *damaged*, and stopped a mirror.

**Cause.** The S3 client decodes any well-formed XML as a listing with no names, and makes up `NoSuchKey` for any 404. Writing the test
showed three more of the kind: the page was taken for an object's contents, a 200 for a finished write, and a 412 for a name that is taken.
A folder had one too: an empty directory under a mount point was listed with no look at `archive.json`.

**Fix.** One transport, under the client, checks every answer whose status says what the bucket holds. A listing must be a whole
`ListBucketResult`, and of no other prefix. A 404 must have S3's `Error`, and a write an `ETag`. Nothing may be HTML unless it has S3's
request ID. Any other answer is an outage. A folder lists nothing as empty without its label.

**Not taken.** Believing a 404 if `archive.json` can then be read. The outage may end between the two requests, and every poll for the
next object would cost two.

**Tests.** `TestAProxysOwnAnswerIsAnOutage`, `TestAnEmptyFolderUnderAMountPointIsAnOutage`.

**Cost.** A listing is parsed twice. A proxy that replaces the body of every 404 can no longer front an archive, since it cannot be told
from one that has no route.

**What remains.** A cache that repeats S3's own old listing of the same prefix is believed. It breaks the bucket's promise that a listing
shows every finished write.
