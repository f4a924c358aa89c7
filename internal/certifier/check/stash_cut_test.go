package check

import (
	"math/rand/v2"
	"testing"

	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// A write begins with the file's last block, which may be its first too, and holds evidence that the seat has answered for.
func TestAPowerCutDuringAWriteCostsNoEarlierEvidence(t *testing.T) {
	const block = disk.Align / wire.ReceiptSize
	for _, answered := range []int{1, block / 2, block, 3 * block / 2} {
		for _, at := range []disk.Op{disk.OpWrite, disk.OpSync} {
			for seed := range uint64(8) {
				r := newRig(t, Config{})
				r.send(shard0, receipts(0, answered))
				want[wire.Saved](r)

				var left *disk.Mem
				files := r.Node(subject).Disk
				files.SetHook(func(op disk.Op, _ string) error {
					if op == at && left == nil {
						files.Crash(rand.New(rand.NewPCG(seed, 0)))
						left = files.Clone()
					}
					return nil
				})
				if r.send(shard0, receipts(0, block)); left == nil {
					t.Fatalf("it made no %s", at)
				}
				r.Node(subject).Disk = left
				if r.losePower(); r.held()[1] < answered {
					t.Fatalf("a cut at the %s left %d receipts of the %d that were answered for", at, r.held()[1], answered)
				}
			}
		}
	}
}

func TestADiskThatFillsCostsNoEarlierEvidence(t *testing.T) {
	r := newRig(t, Config{})
	r.send(shard0, receipts(0, 5))
	want[wire.Saved](r)
	r.Node(subject).Disk.SetFull(true)
	r.send(shard0, receipts(0, disk.Align/wire.ReceiptSize))
	wantNo[wire.Saved](r)
	r.Node(subject).Disk = r.Node(subject).Disk.Clone()
	r.losePower()
	r.wantHeld(0, 5)
}
