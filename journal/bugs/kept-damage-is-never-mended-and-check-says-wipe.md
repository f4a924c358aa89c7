# Damage in `data/kept` was never mended, and `check` advised a wipe

**Found by** the tester of the last fixes to `check` (a model).

**How it showed.** After zeros at a file's end, or one flipped bit, a certifier served well, but `check` said DAMAGED for over an hour. It advised moving `data/` aside, which costs the certifier's votes.

**Cause.** Nothing wrote an old file again, and readers stop at the first bad record. The advice was the same for every file.

**Fix.** After a start, a job reads each earlier file. One with a fault is replaced by its sound records, and by those with one flipped bit, which the CRC locates. A file with a block that cannot be read is left alone. For damage in `data/kept` only, `check` says to keep the data and start the node.

I did not make `check` pass zeros at the end. They may be synced records that a disk has lost.

My first warning called every such file damaged, and the simulation caught that: a loss of power tears them on a sound disk. Only a corrected bit is now called damage.

**Test.** `TestAStartMendsWhatIsKept`.

**Cost.** A start reads all of `data/kept` once, in the background. A damaged file is held in memory while it is mended. A record with worse damage is dropped, and other seats have it.
