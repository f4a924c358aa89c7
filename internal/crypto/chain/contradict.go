package chain

import "keelstone.example/keelstone/proof"

// Contradict reports whether two headers cannot be on one chain, as far as they show by themselves.
func Contradict(a, b proof.Header) bool {
	if a.Round > b.Round {
		a, b = b, a
	}
	return b.Round == a.Round && a != b || b.Round == a.Round+1 && b.Previous != a.Hash()
}
