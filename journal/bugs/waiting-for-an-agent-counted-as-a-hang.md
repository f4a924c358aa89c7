# Waiting for an agent counted as a hang of the new program

**Found by** the tester of joined machines, a model.

**How it showed.** Before `finish`, a certifier that waited 7 s for `ssh-add` returned to the old program, and `status` advised going back.

**Cause.** A node gave its keeper no sign of life until it had its key. Reading that code showed the same for a removed node: its empty
note went out as `null`, which a keeper takes for none.

**Fix.** The node deposits while it waits, from a goroutine of its own, as a call to an agent can block on a PIN. An empty note is `{}`.
Both work under the last release's keeper.

**Cost.** A new program that hangs inside the call to its agent is not left by itself.

**Tests.** `TestWaitingForAnAgentIsNoHangOfTheNewProgram` and `TestADepositWithNoNoteIsASignOfLife`.
