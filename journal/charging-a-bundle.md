# Charging for a bundle

**Decision.** `Prove` takes a token for every state or for none, before it looks any up. A refusal says how long the tokens will take to come.

## The problem

Each state was charged as its lookup began. A device with 36 tokens that asked for 40 states spent all 36 and was refused. Each retry spent the few that had come since, so a bundle that needed a wait of
2 s never came. States that were looked up again, because a round had passed, were charged again too.

## Choices

- The caller's own bucket and the shared one are both read before either is drawn on, so a maker's limit does not cost a device its tokens.
- A bundle larger than the caller's burst can never be paid for. Letting the bucket go into debt would serve it, but would overrule the operator's setting. It gets `invalid_argument`, with the number that fits. Every default burst holds the largest bundle.
- My first version counted a refused bundle as one refusal. The flood test then failed, as nobody was hung up on. It counts as one for each state, as before.

## Left as it was

An overloaded gateway still draws a lot for each state, so it refuses a large bundle far more often than a lookup, and that bundle has been paid for.
