# `targets --out /dev/stdout` replaced that path

**Found by** a model that read the code, after [the same bug for proofs](out-replaces-standard-output.md).

**How it showed.** In a test, links to standard output and to `/dev/null` became plain files. Root would have replaced those in `/dev`.

**Cause.** `targets` renamed its file over whatever `--out` named.

**Fix.** It uses the proofs' rules to tell a file from a stream. It writes to standard output or standard error through the descriptor, and refuses any other pipe, device or descriptor. It does not append to those, as is done for proofs: root runs `targets`, and would follow a user's link to a disk.

**Test.** `TestTargetsReplaceNoStreamOrDevice` fails without it.

**Cost.** None. On standard output, the usual report follows the list.
