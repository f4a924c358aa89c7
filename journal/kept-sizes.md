# Noticing a kept file that is lost

**Problem.** `check` [passed a certifier](bugs/check-calls-certifier-without-votes-intact.md) whose file in `data/kept` was deleted or cut short. A short last record is what a kill leaves, and files are deleted all the time, so the folder alone cannot show either. A running node was worse. It appended at the offset that it remembered, behind a hole of zeros at which every reader stops, and attested those steps as kept. Its metric counted the lost bytes too.

**Design.** Each file has a note of its synced size, under the same name in `data/kept.sizes`. The note is written after the sync and is not synced, so it is never ahead. It is deleted durably before its file, so it never outlives that. `check` compares the two. A running node does so every 10 s, logs a loss, and stops counting those bytes. An append that finds its file short stops the node, as one that found it missing always did: its slices' earlier steps are gone, and a new start checks and saves them again.

The note stays through a restart, until the archive has those rounds. So `check` says *damaged* for as long as the seat lacks something that it attested. Records that a start drops for a bad checksum are still written off at once, as before, with a warning.

| Option, on paper | Why not |
|---|---|
| Sync the note before attesting | A second sync on the path of every step |
| One list of all files | It is rewritten at each step, and has thousands of lines after an hour with no archive |
| A trailer, or the size in the file's name | Neither shows a deleted file, and the open file has none |
| Gaps in the files' numbers | It misses the oldest and the newest, and all truncation |
| Notes inside `data/kept` | They would go with the folder. Earlier releases would also take them for kept files |

**Cost.** An open, a 16-byte write and a close for each save, and no sync on that path. One directory sync for each release of files, and twice the inodes.

**Left.** After a power cut a note may be some seconds behind, and a loss within those seconds passes. So does one in a file of an earlier release, or the loss of both folders. At least two other honest seats have the same spends.
