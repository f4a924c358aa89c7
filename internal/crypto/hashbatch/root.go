package hashbatch

import "keelstone.example/keelstone/proof"

// topNodes has the jobs of a tree whose node i has the children 2i and 2i+1. It is stored
// from firstFree on, as the places before that are not for results.
var topNodes = func() (jobs [proof.Subtrees]pair) {
	for i := range Ref(proof.Subtrees) {
		jobs[i] = pair{firstFree + i, firstFree + 2*i, firstFree + 2*i + 1}
	}
	return jobs
}()

// Root returns what roots.Root does. Servers check it for each round that they take or read.
func Root(roots *proof.Roots) proof.Hash {
	var hashes [firstFree + 2*proof.Subtrees]proof.Hash
	copy(hashes[firstFree+proof.Subtrees:], roots[:])
	for width := proof.Subtrees / 2; width > 0; width /= 2 {
		hashPairs(hashes[:], proof.NodeTag, topNodes[width:2*width])
	}
	return hashes[firstFree+1]
}
