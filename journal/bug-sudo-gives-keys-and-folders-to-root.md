# Under `sudo`, a gateway's key and new nodes' folders become root's

**Open. Found by** a tester, a model, of [the fix to the operator's own files](bug-sudo-rotate-locks-the-operator-out.md).

| Command | What happens | Cause | Test, expected to fail |
|---|---|---|---|
| `operator rotate`, `gateway renew` | It exits with 0. The gateway cannot read `tls.key`, keeps its old certificate, and cannot restart | The key is removed before it is written, so there is no owner to keep | `sudo-rotate-locks-the-gateway-out` |
| `gateway add`, `split` | The new node cannot start, and the folder's owner cannot repeat the command | The new folder and `operator/pending` are given to nobody | `sudo-add-writes-a-folder-that-the-node-cannot-open` |

No fix has been tried. Earlier fixes each mended one command, and each tester found the next. One rule for all that an operator's command writes would end that.
