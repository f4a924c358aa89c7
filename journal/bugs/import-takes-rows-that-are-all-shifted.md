# An import took rows that had all moved sideways

**Found by** a review of the import (a model), and shown on real processes by a script among the known issues.

**How it showed.** Under `owner,previous,source,payload,next`, every row lacked its `previous` and ended in an empty cell. `init` bound the wrong hashes, and a state was spent again.

**Cause.** The check for shifts compared rows with each other, and these all agreed.

**Fix.** Such a shift leaves a trace: one named column is empty in every row, and another, across the state's columns, has hashes. That list is now refused. If `owner` lies between the two it is taken, as a shift would have put hashes where keys are checked.

**Test.** `TestRowsThatAreAllShiftedAlikeAreRefused` failed before. The property test of careless lists now allows this refusal, and only for a list of that shape.

**Cost.** A right list of that shape is refused until its empty column is removed.

## What remains

A shift can leave no empty column, as when every row has two hashes for `previous` and none for `next`. Or the missing cell is the `source` itself, and the empty column is a last one of notes. Each file is then, byte for byte, an ordinary right list of other states, so it is a case of a wrong hash that is well formed. To refuse every list with an extra column would not help: whoever removes the columns by their position keeps the wrong hashes. A `state_id` column beside `owner` and `source` does show a wrong source.
