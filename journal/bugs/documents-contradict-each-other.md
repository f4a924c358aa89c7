# The documents contradicted each other

**Found by** the model that listed the promises of the fourth release. It named 15 places.

| Subject | What was done |
|---|---|
| No round is certified again if anything has a later one | The code now keeps it: no timer ends the wait. What remains is in the known issues |
| Retired keys against an old `network.json`, for clients and for nodes (two places) | The code now needs five bad keys, not three. The stronger words stand, and the rest is a known issue |
| A burst, a stall, a slow committee or bad input refuses nothing (two places) | The stronger words stand. The strict load tests that miss them are in the known issues |
| When a spend may expire | The stronger words stand, with the known issues |
| Two slow seats "cannot hold up" a recovery | They cost one wait, however long the history. The test's name and the promise mean the same, so nothing changed |
| *Certified* "every time" | The code no longer calls a certified spend *refused*. The words were a warning against opening a gate on it, and now say "can" |
| The age of *unspent* | The words were mistaken for rounds over 3 s, and for a spend that is dead |
| A refreshed file outlasts two replacements | Only with seven votes. The comment was mistaken |
| The archive's states | The comment lacked two |
| The exit code of a fork | It is `audit`'s. `verify` of true evidence is a success |
| Who can download the tree | The README left out the archive's readers |
| A gateway "can do without" its stored round | It serves without it, but the network loses a guard |
| "1 to 7 replicas" | The number is odd |

No test can show these, and they cost nothing.
