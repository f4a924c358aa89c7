# A replica took one failed read of the archive for a hole

**Found by** a model's reading of the code for the causes of other bugs.

**How it showed.** A share that failed reads of one object for a second made `status` say `damaged`. If the object was a chain's last, its writer took it to hold one round. If no log reached it, every base was written again.

**Cause.** A folder shows a bad sector as `EIO`, so every `EIO` counted as one.

**Fix.** An object counts as lost after six such failures in a row, each while the archive's label could be read. Until then it is an outage. No test can tell a bad sector from a fault that will pass, so what follows is still harmless if it is wrong: an object is replaced only by its certified contents.

**Test.** `TestAReadThatFailsForASecondIsNoHole`. `TestARunThatCannotBeReadForAWhileIsNotDestroyed` still shows that a lasting one is got past.

**Cost.** A bad sector is mended some seconds later. A fault that lasts longer than that, and spares the label, is still called a hole.
