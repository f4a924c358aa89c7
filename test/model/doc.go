// Package model searches every execution of small models of the design:
// a chain of rosters that the seats certify, and generations in which wiped seats rejoin.
// It runs none of the product's code. The rules, the bounds and all that is left out are in
// journal/certified-rosters.md.
//
// These models share one search:
//
//   - rounds: one round has one root, whatever the sequencer does.
//   - marks: a term has one leader, which holds every accepted entry, whichever replicas were restored.
//   - readings: no answers rule out a round, mark or suspension that five seats had, though a replaced process runs on.
//   - branches: a leader that lies cannot undo an entry that its own term has marked.
//   - chain: a height has one entry, a removed key is shut out, and a rejoin can finish.
//   - pace and turns: two liars stop neither the rounds nor the chain.
//
// To print the shortest execution that goes wrong when each rule is left out:
//
//	go test ./test/model -v -run TestEachRuleIsNeeded
//
// To search further:
//
//	go test ./test/model -v -run TestDeeperBounds -timeout 0 -deep
package model
