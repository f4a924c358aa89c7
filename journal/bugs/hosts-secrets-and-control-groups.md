# Three faults in how a node is hosted

**Found by** testers (models). The first two showed on real processes, and the third by reading.

## `--admin-on host` bound only loopback

Debian and Ubuntu give a machine's own name the address 127.0.1.1. The admin port listened there, and Prometheus was refused.

**Fix.** If a name other than `localhost` turns out to be loopback, the port listens everywhere and hangs up on calls to a public address. The log says so.

| Option | Why not |
|---|---|
| Answer everywhere | It opens a gateway's metrics to the public, which is what `host` is chosen to avoid |
| Ask DNS and not `/etc/hosts` | The other machines may have the name in their own hosts files |
| Use the address from which peers are reached | There may be no peer on another machine yet, and Prometheus may be on another network |

A machine that is known only by a public address still needs that in `admin_listen`.

## A gateway's Secret passed 1 MiB

A token takes 232 bytes, so 4,000 terminals filled 91% of a Kubernetes Secret. With 3,000 revoked phones it was refused, and with it every later revocation and certificate.

**Fix.** A gateway reads `tokens.json` in gzip's format too, and `manifests.sh` compresses one of over 512 KiB. The test fits 4,000 terminals and 30,000 revoked phones. The script now adds up all of a folder's files, and refuses before it prints anything.

**Not taken.** Leaving out white space, which on paper gains room for only 9,000 phones. Spreading the file over several Secrets, which change one at a time, so that a gateway could read half of a change.

## The control group

The code was read against the kernel's `cgroup-v2.rst`, `cgroup-v1/memory.rst` and `proc_pid_mountinfo(5)`.

| Fault | Effect |
|---|---|
| A cap above the enclosing limit was kept if the node could make its own group | It planned for memory that it would be killed for using |
| Octal escapes in `mountinfo` were not undone, and an empty source lost the line | No group was found, as under systemd's names with `\x2d` |
| A mount's root of `/..` was cleaned to `/` | Inside a namespace, the host's top group was taken for the node's |
| A mount that another hides was used | The path led to another group, or to none |
| A name that starts with `..` was refused, and one that ends in a space was cut | No group was found |
| Version 1's `hierarchical_memory_limit` and version 2's `memory.high` were not read | A limit outside the container's sight was missed, and so was throttling |

The first row is tested on real groups of version 1. The rest are tested on text, and version 2 has not been run on a real kernel. Under version 2 a container cannot see the limits above it at all.
