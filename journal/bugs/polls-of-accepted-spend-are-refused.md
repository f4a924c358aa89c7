# An overloaded gateway refused polls of accepted spends

**Found by** the tester of the clients' known limits, a model. **One case is still open.**

**How it showed.** A flood of lookups on streams overloaded a gateway. A new client's poll was refused at its Hello. Polls on an open
stream were refused while one follower stalled for a second.

**Cause.** A Hello was refused whatever the overload came from. And an inquiry that one follower had not answered in 0.5 s was taken
for a no. Measuring showed a third cause: with one core and 500,000 refusals a second, the gateway took 0.6 to 1.2 s to hear its own answers.

**Fix.** Twenty new clients a second are always let in. After 0.25 s a second replica is asked. While answers are coming in, a
refusal waits up to 2 s for its own.

**Tests.** `TestABusyGatewayHearsTheFewNewcomersOut`, `TestARetryPassesWhileTheFollowerThatIsAskedAboutItStalls` and
`TestARetryPassesAtAGatewayThatIsSlowToHearItsAnswers`. Two older tests had a lone handshake refused, and now send a crowd first.

**A fault of the fix.** Each dispatcher noted for itself that answers were coming in, and a gateway has one for every four cores. So the last
test passed on four cores, where it was written, and failed on every run with eight or more. A flood about one state reaches only one dispatcher.
They now share that note, and the test sets the number of cores.

**Cost.** In such a flood refusals come later, and inquiries are sent twice.

**What remains.** In a crowd of new clients, a poll is turned away like the rest: `TestOpenAPollPassesInACrowdOfNewcomers`. Before the key
exchange it could be told from them only by naming its state in the clear, and that exchange is what the gateway has no room for.

**Weighed later, and not built.** A gateway could let in one newcomer from each address whose spend it has lately taken. That would pass the test, whose clients have one address.
But most phones share theirs with thousands, who would use the pass up, and a poll that goes to another gateway has none. A client that knows of its acceptance already tries again until its timeout.
