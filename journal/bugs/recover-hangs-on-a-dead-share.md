# A command that read a hung share ignored its `--timeout`, and said nothing

**Found by** a reading of the timeouts (a model's), and reproduced with a pipe in place of `archive.json`.

**Cause.** Each call to S3 had a limit of two minutes. A folder's calls had none, and ignored their context, though their callers' comments said that "the bucket bounds each call". So `recover`, `archive check`, and a replica that was loading could each wait for ever in silence.

**Fix.** One wrapper bounds the calls of both kinds (`bucket/bounded.go`), and `recover` says when it is opening the archive.

**Test.** `TestACallToAFolderThatHangsEndsWithItsContext`.

**Cost.** A goroutine for each call. One that hangs keeps a thread until the share returns, and its write may then still happen. That is harmless, as an object's name fixes what it may hold.
