// Command mutants prints inputs that are slightly wrong, each with the Go verifier's
// verdict, as a JSON list. The TypeScript SDK's tests require the same verdicts.
//
//	go run ./test/mutants -count 20000 -seed 2 > mutants.json
//
// It makes every single change that it knows, and count random mixtures of them.
// Keep each difference that it finds in test/vectors/differences.json.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"math/rand/v2"
	"os"

	"keelstone.example/keelstone/test/mutants/verdict"
)

func main() {
	count := flag.Int("count", 300, "how many mixtures to make of chains, of files and of confirmations")
	seed := flag.Uint64("seed", 1, "chooses the mixtures")
	vectors := flag.String("vectors", "test/vectors", "the `folder` with the files to change")
	flag.Parse()
	rng := rand.New(rand.NewPCG(*seed, 0))
	network, texts := samples(*vectors)
	cases := chainMutants(network.ID, rng, *count)
	cases = append(cases, textMutants(texts, rng, *count)...)
	cases = append(cases, confirmationMutants(*vectors, rng, *count)...)
	for i := range cases {
		cases[i].Valid = cases[i].Verify(network) == nil
	}
	check(json.NewEncoder(os.Stdout).Encode(cases))
}

type mutant = verdict.Case

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
