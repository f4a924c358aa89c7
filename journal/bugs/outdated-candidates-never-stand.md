# Rounds stopped if no candidate could take the roster

**Found by** a review (a model).

**How it showed.** In a test: every candidate was outdated, as when one full disk holds their folders, and the sequencer crashed.

**Cause.** An outdated candidate never stood, though only a split needs the new roster.

**Fix.** It stands once it has heard no sequencer for as long as makes a pause.

**Test.** `TestRoundsGoOnThoughNoCandidateCanTakeTheRoster`.

**Cost.** None.

**Wrong guess.** Letting them stand last would not do: each would take up the other's offer for ever.
