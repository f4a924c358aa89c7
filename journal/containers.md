# Read-only folders, and other things that containers do

**The problem.** A container gets its keys from a read-only mount. A node wrote its lock, log, roster and `has-run` beside them, and failed.

| Option | Verdict |
|---|---|
| Copy the folder to the volume at each start | Not built. The image has no shell, and a renewed certificate would not arrive |
| A `--state` folder of links to the read-only files | Not built. It is tidy, but the plain command would still fail |
| Move those files into `data/node/` when the folder is read-only | Chosen. No flag |

The host may see as writable what the container sees as read-only. Had each process judged for itself, a backup on the host would have
missed the lock and copied a running node's files. So the node makes `data/node/` once, and its existence decides for everyone.

`has-run` tells a wiped node from a new one, and in `data/` it is wiped with the rest. Deleting every volume and keeping the secrets is an
ordinary accident in Kubernetes, and would have certified old rounds again. So a read-only folder always counts as having run. The price is one
`resume --last-state` on a new network's first start. A flag such as `--new` would have stayed in the manifest for ever.

**Memory.** A cap still fails where nothing enforces one, since figures are quoted under it. Under a container's limit the node paces its
heap and tree as before, and only the page cache is bounded by the container's number. The gateway's 4 GiB of untouched address space
counts against a data limit, so it is now skipped under any such limit.

**Agents.** Writing the agent's file showed that a dead machine sends no `up == 0`. The alert now also fires for a series that has vanished.

**Not run.** There was no container engine. The manifests were admitted by a real API server, and a whole network ran from read-only
folders as an unprivileged user. The volume mounted inside the secret's mount has not met a kubelet.
