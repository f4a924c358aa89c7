package main

import (
	"slices"
	"testing"

	"keelstone.example/keelstone/test/sim/overlay"
)

func TestEveryBugStillFitsTheProduct(t *testing.T) {
	root, err := overlay.Root()
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range bugs {
		if _, err := overlay.Apply(root, slices.Concat(overlay.Memo, b.edits)); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
