package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/mutants/verdict"
)

// confirmationMutants changes the valid vectors. A part taken from another vector keeps
// its signatures, so it reaches the rules on rounds and epochs, which a changed bit does not.
func confirmationMutants(folder string, rng *rand.Rand, count int) (all []mutant) {
	type vector struct {
		Name  string
		Valid bool
		verdict.Confirmed
	}
	var vectors []vector
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(folder, "confirmations.json"))), &vectors))
	valid := slices.DeleteFunc(slices.Clone(vectors), func(v vector) bool { return !v.Valid })
	for range count {
		v, other := valid[rng.IntN(len(valid))], vectors[rng.IntN(len(vectors))]
		var change string
		switch rng.IntN(6) {
		case 0:
			v.Confirmation, change = other.Confirmation, "the confirmation of "+other.Name
		case 1:
			v.Confirmation, v.Handovers, change = other.Confirmation, other.Handovers, "the confirmation and handovers of "+other.Name
		case 2:
			v.Checkpoint, v.Handovers, change = other.Checkpoint, other.Handovers, "the round and handovers of "+other.Name
		case 3:
			v.Confirmation, change = changeBytes(v.Confirmation, "confirmation", rng)
		case 4:
			v.NoncePath, change = changeBytes(v.NoncePath, "path", rng)
		default:
			v.Nonce, change = changeBytes(v.Nonce, "nonce", rng)
		}
		all = append(all, mutant{Name: v.Name + "; " + change, Kind: verdict.Confirmation, Input: must(json.Marshal(v.Confirmed))})
	}
	return all
}

func changeBytes(b proof.HexBytes, name string, rng *rand.Rand) (changed proof.HexBytes, how string) {
	at := rng.IntN(len(b))
	switch rng.IntN(4) {
	case 0:
		return b[:at], fmt.Sprintf("its %s ends at byte %d", name, at)
	case 1:
		return slices.Insert(slices.Clone(b), at+1, 0), fmt.Sprintf("its %s gains a zero after byte %d", name, at)
	}
	changed = slices.Clone(b)
	changed[at] ^= 1 << rng.IntN(8)
	return changed, fmt.Sprintf("a bit of byte %d of its %s", at, name)
}
