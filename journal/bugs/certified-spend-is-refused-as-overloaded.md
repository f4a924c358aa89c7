# A certified spend was refused as *overloaded*

**Found by** the tester of the clients' known limits, a model. The API's page had admitted it.

**How it showed.** At a gateway that was flooded with lookups, 10 to 20 of 20 certified spends were *refused: overloaded* when a new
process sent them again.

**Cause.** The gateway turns a datagram's Hello away before the spend is named, and a leader sheds spends before it looks at them.
Neither can know better without the work that it is refusing. The mistake was the client's, in reading that as "never logged".

**Fix, tests and cost** are those of [the accepted spend](restarted-wallet-hears-refused-of-accepted-spend.md). The request still
ends at once, so an overload draws no more tries than before.
