// Package archive is the format of a network's archive, and the reading of it.
// Package archiver, in a replica, decides what to write.
//
// An archive is a bucket of objects that change only to be mended:
//
//	archive.json               the format's version, and the network's ID
//	rounds/FIRST               a run of certified rounds
//	leaves/SHARD/FIRST         the leaves that a shard added in a run of rounds
//	spends/SHARD/FIRST-LAST    their signed spends, in the same order
//	tallies/SHARD/FIRST-LAST   how many of those each round has, unless the last has all
//	spends-from.txt            the first round whose spends are kept, if an operator has written it
//	bases/SUBTREE/ROUND        the end of a base: all of a subtree's leaves up to a round
//	parts/SUBTREE/ROUND-N      what comes before that end, if the base is large
//	.../pack                   copies of a folder's small runs, after which a prune deletes those
//	first-bases/SUBTREE-ROUND  nothing: a prune has deleted the subtree's first base, which was of that round
//	pruned.json                how far prunes have come
//
// A run is named by its first round, and says which is its last. So the runs of
// a series form one chain however many writers race, since each name can be
// created once, and a reader follows the chain with no listing. Whatever a run or
// a base refers to is written before it.
//
// Checksums only tell damage from lies. What makes an object true is that its
// rounds are certified and its leaves reach their roots.
package archive
