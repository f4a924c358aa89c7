# An old copy went by a bucket that was left or emptied

**Found by** a tester, a model, of [the fix for `recover` of an old copy](recover-of-an-old-copy-spends-twice.md).

**How it showed.** A stopped network with its archive on S3 was copied, and ran on. The copy was put back, and a state was certified twice with no `resume`, in two ways:

- The archive had moved to another bucket since. The copies read the first, and `recover` went by it.
- The bucket had been lost, and `archive set` made it anew under the same name.

**Cause.** A copied replica trusted whatever it found at the place that it came with. Its start then freed the copied certifiers.

**Fix.** It needs the operator's word if it has rounds and the bucket has none. So it does if the bucket has a round that was certified after the copy was
made, and no replica is on its original files. The copy is then old, and cannot know what became of the archive. So `recover` asks for the word too.

**Test.** `TestACopyGoesByABucketOnlyIfThatEndsWithIt` failed before. `TestCopiesGoOnBesideAHolderAndABucket` covers what needs no word.

**Cost.** To recover old copies from S3 takes `resume --last-state` on the certifiers, as it does from a folder.

## What remains

A bucket that got no round after the copy was made, as when it was out of reach until the network left it, looks just like that of a network that has only moved.
`TestOpenCopiesDoNotGoByABucketThatGotNoLaterRound` shows it. An idle replica on its original files also ends the doubt of later rounds, since its answer includes the bucket's.

A mark in the place that is left would be a new object in the format, and cannot be written to a bucket that is out of reach. To ask for the word on every copy
would close both, and end the promise that a network on S3 moves with no operator. Neither was tried.

**Closed** by [the count of intact seats](../four-intact-seats.md), which reads neither an archive nor a node that was not copied, and takes data with no stamp for a copy. `TestOldCopiesAreNotFreedByANodeThatWasNotCopied`, `TestOldCopiesDoNotGoByABucketThatWasLeft` and the upgrade test show it.
