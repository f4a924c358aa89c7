# `token revoke` took away the gateway's right to read its tokens

**Found by** the tester of the gateway's fixes, a model.

**How it showed.** The gateway read `tokens.json` through its group. The command said "revoked", and the token went on spending.

**Cause.** [The earlier fix](replaced-file-changes-owner.md) kept a file's owner and group, but not the group's right. And it had left
the deeper half alone: a gateway that could not read the file went on with the tokens that it had.

**Fix.** A replaced file keeps a right to read that its group had and others lacked. A gateway that cannot read its tokens honours none.

**Tests.** `TestAReplacedFileKeepsARightThatOnlyItsGroupWasGiven`, `TestAGatewayThatCannotReadItsTokensHonoursNone`.

**Cost.** A failed read of that file closes the gateway until the next one, a second later.
