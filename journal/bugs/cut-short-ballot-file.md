# A ballot file that was cut short gave an older promise

**Found by** the tester of backups (a model).

**How it showed.** With its last 4 KiB of padding gone, a certifier started on the write before its last. It counted no lost state, and `check` said intact.

**Cause.** A cell took the size of its copies to be a quarter of the file. At the shifted offsets it found zeros, which passed for copies that had never been written.

**Fix.** The size is now the one that puts each copy's start in the right slot. The newest value is read if a copy of it is left, and the file is written again. Otherwise it counts as lost. The plan had been to store the size in each record, but the starts give it for released files too, with no new format. The same mistake hid a slot that was overwritten with zeros: a blank slot is now believed only in a new cell.

**Test.** `TestACellThatIsCutShortNeverGoesBack` and `TestASlotThatIsOverwrittenIsNotTakenForATornWrite`, which failed before.

**Cost.** A certifier whose older slot is wiped also counts as having lost state, since nothing shows that it was the older.
