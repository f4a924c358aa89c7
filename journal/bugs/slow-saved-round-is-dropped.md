# A saved round that was slow to read was dropped

**Found by** a tester (a model), as a lead. The tests below first showed it.

**How it showed.** A wallet's store took 8 s over its first read. For the whole of that run, the wallet took answers from a network that had gone back, and then saved one of its rounds over the true one.

**Cause.** Both SDKs wait 2 s, so that a hung store stops no payment, and threw a later result away.

**Fix.** The round is held whenever it comes, unless a later one is by then, and the next answer must be linked to it. Nothing is saved before then. A first fix lacked that, and the save overtook the read.

**Tests.** `TestASavedRoundThatIsReadLateStillShowsANetworkThatWentBack`, and "a stored round that is read late still shows a network that went back".

**Cost.** One `Consistency` call. Answers that come before the read has ended are still taken unchecked, and a first read that never ends stops all saves in that run.

**A fault of the fix.** At first the saved round replaced even a newer one. A tester (a model) put a real network back to between the two, and one client called a state certified twice. `TestASavedRoundThatIsReadLateDisplacesNoNewerOne` and its twin in TypeScript cover that.

## A saved round that is older than the held one

That was still dropped unchecked, so a wallet missed a network that had gone back and then passed it. The known issues listed this.

Both rounds now stand, and the next answer must be linked to each. If it is not on the saved round's chain, the client goes back to that round and reports the fork. Nothing is saved until then, or the next run would lose the evidence. It costs one more `Consistency` call.

`TestASavedRoundThatIsReadLateShowsANetworkThatIsPastItAgain`, `TestASavedRoundThatIsReadLateIsReplacedOnceItIsLinked` and "a stored round that is read late is checked against later ones" failed without it.

**A fault of that fix.** A tester (a model) found that a phone with only datagrams, which cannot make that call, then heard *unknown* of every spend until its app restarted. Answers now pass if the call fails, and one tries again a minute later. That answer waits up to 3 s. Such a phone is unguarded for that run, but keeps its saved round for the next. `TestASavedRoundThatCannotBeLinkedStopsNoSpend` and its twin in TypeScript failed without it.

## How it ended

All of the above is gone, with its tests. While the `Consistency` call failed, a client whose saved round came late took answers from another chain, and so did any client before the read had ended. [Requests now wait for the read](../waiting-for-the-saved-round.md).
