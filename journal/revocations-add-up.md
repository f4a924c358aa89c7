# Revocations of tokens add up

**The problem.** Machines kept the edition of the tokens with the highest serial. An old copy of the operator's folder [brought back a revoked token](reviews/repairs-and-machines.md#tokens) in three ways: it reached only a machine that had missed the revocation, and overtook that; it rotated the key; or it ran `token publish`. An edition that has a token cannot say whether its signer knew of the revocation.

## The design

Each edition counts how often every token, maker's key and device has been revoked or restored. An odd count means revoked, and the highest count decides. Only a folder that knows of a revocation can count past it, so `maker revoke --undo` still works.

| Who | Rule |
|---|---|
| A machine | Keeps, beside the newest edition, any with a revocation that this lacks. It passes them all on, and gives its gateways the newest file less those revocations |
| The operator's folder | Takes every revocation that it had not heard of into its file before it signs, and says so. It keeps the earlier file as `tokens.unrevoked.json` |
| A new key | Takes the former keys' revocations from each machine once. Its editions name the machines that it has yet to hear, and those keep theirs meanwhile |

**The price.** A thief's revocations now outlast the rotation, as nothing tells a thief from an old copy. The operator is told, and undoes them by publishing the earlier file. We chose a refused client over a stolen token that works.

A revoked token takes about 40 bytes of every later edition. If one then outgrows a message, the counts begin again, so that no number of past revocations holds up the next. A device that the file lists takes nothing more.

## Options

| Option | Why not |
|---|---|
| A majority of the machines must answer | One dead machine of two would block a revocation |
| Editions name their ancestors, and rivals are intersected | It also drops every token that either side added, and the operator cannot tell those from revoked ones |
| A machine remembers what vanishes between two editions | It would take a rival's missing additions for revocations, and could not pass them on |
| A set that only grows | A device could not be admitted again, nor a thief's work undone |
| Take former keys' revocations at any time | A thief with a gateway's machine could revoke everything after each command |

## What remains

Tokens that were *added* in the edition that loses are dropped, as before. A gateway whose machine has not joined has only the file that is copied to it.

## Evidence

`test/e2e/old_operator_test.go` plays the three ways. `joining/shelf_test.go` shows rival editions in every order. That counts begin again is tested only at a machine.
