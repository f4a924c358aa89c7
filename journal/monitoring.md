# What a node exports, and what alerts can rely on

Reading the metrics as someone writing alerts would showed four faults.

- **Every role exported every metric.** There is one binary, and collectors register when their package loads. So a gateway reported a replica's free disk, as zero, and any rule about a low value would fire on it. Registering by role would have touched every package; the admin port filters by name instead.
- **A labelled counter did not exist until its first event,** and Prometheus sees no increase in a series that starts at 1. The first bad reply from a certifier would have gone unseen. The series that alerts use now start at zero.
- **One metric had a label `node`,** which collides with the target's. It is now `sender`.
- **A node that is down exports nothing,** so "at most five certifiers are ready" was an empty sum once all were down. The rules count each target's `up` as a zero.

A test starts a network and requires each metric, outcome and reason named in the rules, the dashboard and the manual to be in a real scrape. We also ran Prometheus 2.42 against a network under load: all 26 rules evaluated, and each of the dashboard's 34 queries returned data. The dashboard has not been opened in Grafana.

Opening the admin port for scraping also opened the profiler, which can slow a node. It now answers only callers on the same machine.
