package exactjson_test

import (
	"encoding/json"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/ops/bench"
	"keelstone.example/keelstone/proof"
)

func TestListsOfAFixedLengthHaveThatLength(t *testing.T) {
	hash := `"` + strings.Repeat("ab", 32) + `"`
	for name, c := range map[string]struct {
		into   any
		around string
		item   string
		length int
	}{
		"a committee":          {new(proof.Committee), "*", hash, proof.CommitteeSize},
		"subtree roots":        {new(proof.Roots), "*", hash, proof.Subtrees},
		"a report's kinds":     {new(bench.Report), `{"kinds": *}`, "{}", len(bench.Report{}.Kinds)},
		"a histogram's counts": {new(bench.Histogram), `{"cells": [*]}`, "1", 2},
	} {
		for length := c.length - 1; length <= c.length+1; length++ {
			list := "[" + c.item + strings.Repeat(","+c.item, length-1) + "]"
			err := json.Unmarshal([]byte(strings.Replace(c.around, "*", list, 1)), c.into)
			if (err == nil) != (length == c.length) {
				t.Errorf("%s, with %d items: %v", name, length, err)
			}
		}
	}
}
