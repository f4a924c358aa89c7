package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/flow"
	"keelstone.example/keelstone/proof"
)

// What a follower asks of an entry before it stores it. It need not ask whether a spend's
// state is free, or in the shard's range: one that is not simply loses. See Winners.

// Vet says why no seat would attest an entry's stored form, or no replica could parse it.
// It checks signatures only in a small entry: see forged.go.
func Vet(network proof.Hash, data []byte) error {
	spends := SpendsOf(data)
	count, whole := spends.Count()
	if spends == nil || !whole {
		_, err := ParseEntry(proof.Position{}, data)
		return err
	}
	if count > wire.MaxEntrySpends {
		return fmt.Errorf("it has %d spends", count)
	}
	if count <= vettedSpends {
		if slot := slices.Index(unsigned(network, spends, count), true); slot >= 0 {
			return fmt.Errorf("its owner did not sign spend %d", slot)
		}
	}
	for slot, spend := range spends.All() {
		if spend.LastRound() < deadlineOf(data) {
			return fmt.Errorf("its deadline is after the last round of spend %d", slot)
		}
	}
	return nil
}

// Premature reports whether a vetted entry of a shard is a split that the roster lacks, or has
// a deadline far past the newest certified round. The replica may lag by as many rounds as a spend gets.
func Premature(data []byte, shard uint16, nodes *roster.Roster, certified uint64) bool {
	if SpendsOf(data) != nil {
		return deadlineOf(data) > certified+2*flow.DeadlineRounds
	}
	e, err := ParseEntry(proof.Position{}, data)
	if err != nil || e.Split == nil || nodes.CallsOff(e.Split.Shard) {
		return false
	}
	return !slices.Contains(nodes.Splits, roster.Split{Parent: shard, Shard: e.Split.Shard, First: e.Split.First})
}

func deadlineOf(spendsEntry []byte) uint64 { return binary.BigEndian.Uint64(spendsEntry[2:]) }
