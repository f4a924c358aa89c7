// Package wide measures what a network of many shards and gateways costs each node. It runs the
// real certifiers, replicas, sequencer and dispatchers in a simulation, with no faults.
//
// The test counts messages and work at two small sizes, and fails if either grows faster than it
// must. The benchmark times each node's loop at the largest size, and takes a few gigabytes:
//
//	go test ./test/sim/wide -run '^$' -bench . -v
package wide
