package certifier

import (
	"math"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/certifier/check"
	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

// listRig is seven certifiers. The folder of certifier 0 has a list with one checker, whose key follows the list's serial.
type listRig struct {
	*simloop.World
	serial   int64
	revoking bool // the list revokes the key before it, where those of earlier releases only outrank it
	licensed map[proof.PublicKey]bool
}

func keyOfList(serial int64) proof.PublicKey { return proof.PublicKey{1, byte(serial)} }

func newListRig(serial int64) *listRig {
	r := &listRig{World: simloop.New(1, simloop.Options{}), serial: serial, licensed: map[proof.PublicKey]bool{}}
	checker := r.AddChecker(0).Name
	r.AddStub(checker, func(_ roster.Node, m any) {
		if brief, ok := m.(*check.Brief); ok && brief.Licence != nil {
			r.licensed[brief.Licence.Key] = true
		}
	})
	for _, n := range r.Roster.Certifiers() {
		r.Add(n.Name, func(env loop.Env) (loop.Handler, error) {
			book := floors.Open(env)
			return Start(env, Config{Floors: book, Check: check.Config{Workers: 2}, Checkers: func() map[string]proof.PublicKey {
				list := floors.CheckerList{Approved: map[string]floors.CheckerApproval{checker: {Key: keyOfList(r.serial), Serial: r.serial}}, Floor: r.serial}
				if env.Name != subject {
					return nil
				} else if r.revoking {
					list.Floor, list.Revoked = 0, floors.Revocations{floors.Revoke(env.Network.ID, env.Key, checker, keyOfList(r.serial-2), r.serial)}
				}
				return book.Checkers(list)
			}})
		})
	}
	r.Run(time.Second)
	return r
}

func (r *listRig) restoreFolder(serial int64) {
	r.Node(subject).Kill()
	r.Run(time.Second)
	clear(r.licensed)
	r.Node(subject).Disk, r.serial = disk.NewMem(), serial
	for _, n := range r.Roster.Certifiers() {
		r.Node(n.Name).Crash()
		r.Node(n.Name).Restart()
	}
	r.Run(3 * time.Second)
}

func TestAnOldFolderNeverLicensesAWithdrawnChecker(t *testing.T) {
	for _, old := range []int64{0, 2, 4} { // a list of an earlier release may have no serial
		r := newListRig(old)
		r.serial, r.revoking = 6, old == 4
		r.Run(3 * time.Second)
		r.Hook = func(p *simloop.Packet) { _, p.Drop = p.Message.(*floors.Note) } // which may come too late
		if r.restoreFolder(old); len(r.licensed) > 0 {
			t.Errorf("the list with serial %d is in force again", old)
		}
		r.serial = 8
		if r.Run(time.Second); !r.licensed[keyOfList(8)] {
			t.Error("a new list does not count")
		}
	}
}

func TestLiarsWithdrawNoApproval(t *testing.T) {
	r := newListRig(2)
	forged := floors.Revocations{floors.Revoke(r.Network.ID, r.Keys["certifier-1"], roster.CheckerName(0, 0), keyOfList(2), 4)}
	r.Hook = func(p *simloop.Packet) {
		switch m := p.Clone().(type) {
		case *Knowledge:
			p.Message, m.Floors.Floors[floors.Checkers].Serial, m.Floors.Revoked = m, math.MaxInt64, forged
		case *floors.Note:
			p.Message, m.Yours.Floors[floors.Checkers].Serial, m.Yours.Revoked = m, math.MaxInt64, forged
		}
	}
	if r.restoreFolder(2); !r.licensed[keyOfList(2)] {
		t.Error("the present list no longer counts")
	}
}
