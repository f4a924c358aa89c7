# `resume` said that a node goes on, when it had taken nothing

**Found by** the tester of the fixes to recovery, a model. It came with [the new handshake](old-word-in-a-snapshot-spends-twice.md).

**How it showed.** A waiting node was restarted, and the command was run at once. It said that the node goes on, and the node waited on. Nothing was unsafe.

**Cause.** The command answered the last process's question. The new process removed that, and the command counted a question that was gone as an answer that was taken.

**Fix.** It then says that the node is not waiting for the word, which is so at that moment.

**Test.** `TestAnAnswerToTheLastProcesssQuestionIsNotCalledTaken`, which failed without the fix.

**Cost.** None.
