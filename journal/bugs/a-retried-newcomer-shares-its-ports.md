# A newcomer that was tried again had another node's ports

**Found by** the tester (a model) of sites.

**How it showed.** `certifier replace`, then `--cancel`, then a `move`, then the same `certifier replace`. The roster listed two nodes at one address. The sitting certifier was shut out, and the newcomer could not start.

**Cause.** Ports were handed out from the highest in the present roster, but a returning node keeps the address in its folder.

**Fix.** The ports of every node that may return stay reserved: displaced certifiers, and the operator's nodes that a thief has shut out, to which a rotation could have done the same. If an earlier release or another copy of the folder has given a newcomer's away, the command refuses, and changes nothing.

**Test.** Both halves of `TestANewcomerThatWasCalledOffSharesItsPortsWithNobody` failed before. The case of a rotation was only read in the code.

**Cost.** Two ports for each replacement that is called off.
