# Erasing a retired certifier's key

## The problem

A client that has missed a handover believes five keys of the old committee. Two liars and two certifiers that missed it too make four, so one
retired key completes a forgery. No verifier can tell that from a committee with two seats down. The manual said to destroy the old key, and
`certifier replace` itself left a copy in `retired/`. The only defence is that the key no longer exists.

## When

A key is shut out of the roster *before* the handover, and calling the replacement off needs it. So being shut out proves nothing, and the operator's
key could say it anyway. The proof is a round that a later committee has certified, with handovers that show the key to have sat and left. A newcomer
that never sat keeps its key, and may try again. One function, `config.EraseRetiredKey`, has the rule for both users.

## Who

| Option | Why, or why not |
|---|---|
| The old process stays until the handover | On paper only. It holds the folder that its successor needs on one machine, and a service manager could not start it again for a cancellation |
| **It asks as it stops, and at each later start** | Built. The shipped unit restarts it every 2 s, so the key goes within seconds. A restored backup's key goes in the same way |
| `certifier replace` erases the copy in `retired/` | Not enough alone: it can end before the newcomer has started |
| **Every operator's command does, as it closes** | Built. `replace` also waits up to 10 s and two rounds for that first round |

A retired key can open only one kind of connection, on which it is shown the roster that retires it. That message now also has the handovers and the
newest checkpoint. They are fields of their own, since a replica must not take a round from it: a rotation asks displaced replicas how far they had come.
The node verifies them from its own stored handovers on, so keys that retired earlier cannot make it erase a sitting one.

The file is unlinked, and not overwritten. It may be a link to a key that has other uses, and most disks keep old blocks regardless.

## What it cannot reach

Backups made `--with-keys`, the file that `keygen` wrote, a read-only folder such as a container's secret, and a certifier that is never started again,
or that has missed a rotation and so cannot verify the roster. Both the node and the command say what to destroy. A liar keeps its key in any case, so
the limit stands, and its script, which needed two retired keys and two liars, is removed.
