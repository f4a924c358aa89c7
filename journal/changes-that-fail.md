# A change that fails says how far it came

## The problem

With one node frozen, `move --timeout 4s` printed `context deadline exceeded`. Each survey waits three seconds for a frozen node, so the first one
planned the move and the second was cut short while it published. A healthy replica was shut out, and its successor's folder lay in `pending/`
until some later command carried it through. A few waits had a sentence of their own, and every other way out had none.

## Options

| Option | Why, or why not |
|---|---|
| A better sentence at each return | That is how it had been done, and it misses the next one |
| Collect the lines that the command has printed | A second run has printed nothing of what the first did |
| **Read the state from the operator's folder** | Built, as `Progress`. The folder records each step before it is taken, so one function serves every command and every way out |

The command to run next is the same one without `--timeout`, rebuilt from its parsed flags and quoted for a shell. It is named if the change is under way,
if the command was cut short, or if it only lacked nodes. It is not named after a refusal, or where the message asks for a choice, as it would fail again.
If the change succeeded and only closing failed, the same `move` would move again, so `roster publish` is named.

## The successor's folder

Once a roster is signed, publishing it and writing its folders ignore the timeout and the first interrupt. Each of those steps has a limit of its own:
3 s for a round of calls that meets a frozen node, and 15 s for an old process to exit. So a command can outlast its timeout by that much. A second
interrupt still ends it at once. The one wait that is kept cancellable is that for most of a shard's old replicas, since it guards safety and
takes 15 s or more. The report then says that the folder is not written.
