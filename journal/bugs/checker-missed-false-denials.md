# The checker missed false answers

**Found by** the clients' tester (a model), with a checker of its own, and by planting answers in a record.

**How it showed.** These passed: a refusal that was asked for before its spend was certified and came after, a refusal of a spend that was accepted, and any denial of a round that no client happened to hold. So did an *expired* by an old round whose date was ahead, an expired spend that was certified with nobody sending it again, and an *unspent* up to 5 s out of date.

**Cause.** `denied` compared only the time of sending with the first sight of exactly the binding round.

**Fix.** A later round also shows that a round is certified. A refusal is judged by when it came, and against acceptances. `false-expiry` needs no header's date for a spend sent after its state was known to be bound. `revived` and `stale` are new, and are known to be broken: a gateway may still hold a copy of a spend, or be cut off for 1.5 s.

**Test.** `TestEachFalseOrMissingAnswerBreaksOnlyItsRule`. Each planted answer must break its own rule and no other, and true answers that look alike must break none.

**Cost.** Eight bytes a state.

**Limits.** A refusal is held against an acceptance only if it was sent after that, since two clients can race. A true refusal that is delayed for a round, while another client gets the spend certified, counts as false.
