# Going to 64 machines

**Decision.** Twelve shards for two billion leaves, with every certifier checking every slice. The figures are in
[docs/reference/scaling.md](../docs/reference/scaling.md); this is what had to change to get them.

## Choosing the shape

The disks chose the number of shards. A machine had 24 GB free, so it could hold one replica of about 200M leaves with its log,
and twelve shards of three left 28 machines for everything else.

I expected the network to stop us near 300,000/s, since a certifier takes in about 600 B a spend and a machine was thought to manage
300 MB/s. That limit turned out to be for each *pair*: one machine sent seven others 945 MB/s, and took in about 770. The first
stream runs reached 550,000/s with no change. Sending each slice to only five certifiers was therefore not built.

## What went wrong

| Seen | Cause | Change | After |
|---|---|---|---|
| With single calls, the first five seconds had a p99 of 2 to 3 s, and once 8 s | I suspected the gateways' send windows. But one gateway spent 70% of its time in the kernel, and its profile was `memmove` and `memclr` on new memory: page faults in a virtual machine. Slower answers meant more waiting calls, and so more new memory | Transparent huge pages, a setting of the machine | p99 1,428 ms, from 1,567 to 5,448. The 20-minute run still began with six slow seconds, up to 2.8 s |
| In that run, the stalled gateway's neighbour used 4.5 cores, against 2.7 | Clients failed over to the next gateway in the list, all of them | Each client shuffles the rest | Not measured apart |
| A gateway's live heap is the waiting calls, and it collected about once a round | 256 MiB of room for garbage suits streams | Gateways, and `bench` with calls, allow four times the live heap | 1,341 ms, from 1,428; one short run each. A gateway grew from 0.6 GiB to 2 |
| One silent gateway of eleven: p99 3.5 s | Calls noticed after 2.5 s (at first 5), and streams after 3 | Both after 2 s | 2.96 and 2.69 s |
| 400,000/s fell from 1,679 ms to 2,140 | My own [booking of slow shards](slow-shards.md), and a wait measured from the *first* slice in. Shards share the certifiers' links, so the last is far behind the first. Three leaders were also on small machines, so the comparison is not clean | Measure from the median slice | 1,659 ms |

A shorter wait for a ping's answer would find a silent gateway sooner still. I kept 1.5 s, because a phone whose round trip is longer
than that wait can lose every connection. Sending the spend to a second gateway without dropping the first would avoid the trade,
and was [built later](silent-gateways.md).

A single call costs a gateway about 160 µs, spread over Go's HTTP/2 server, the scheduler and system calls; our own code is about a
tenth. More gateways were the cheaper answer.

## The first result, and what replaced it

That build (f17eb45 to fc66d87) met the goals narrowly or not at all. Each gap became its own entry.

| | Then | Now | Entry |
|---|---|---|---|
| p99 at 150,000/s, single calls | 1,362 ms | 1,083 | [steps](steps.md), [single calls](single-calls.md) |
| p99 at 400,000/s | 1,659 | 1,080 | [steps](steps.md) |
| Highest rate under 2 s, with 1, 2, 4, 8 and 12 shards, in thousands | 140, 210, 260, 500, 500 | 150, 240, 340, 600, 600 | |
| A leader offered more than its link carries | Collapsed: 345,917 accepted spends expired | Refuses the rest | [overload](overload.md) |
| Leaf store, B an insert over 20 minutes | 484, climbing to 728; rounds up to 11 times the median | 749 to 766; up to 1.3 times | [leaf store](leaf-store.md), [log files](log-files.md) |
| A silent gateway | 2,959 ms | 1,052 | [silent gateways](silent-gateways.md) |
| A silent sequencer | 2,074 ms | 1,367 | |
| Three sites | 1,787 ms | 1,198 | [steps](steps.md) |

The columns come from different sets of machines of one kind, so small differences mean nothing. 700,000/s passed on one set and was 3% refused on the next.

## What is left

- Every certifier takes in every spend, so their links cap the network near 650,000/s whatever the shards. Sending each slice to only five would raise that by two fifths.
- The table of rate against shards is noisy: its runs were short, and each was made once.
- A shard's leader stays where a failover or restart put it, so its replicas should be the same size. Even a new network is not always led by its first replicas: two of twelve shards were not in one start.
