package node

import (
	"context"
	"path/filepath"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// approvals is what a certifier's folder approves, less what was withdrawn after the folder was copied. Its methods are called on the loop.
type approvals struct {
	floors       *floors.Book
	readCheckers func() config.Approval[config.CheckerKeys]
	readStart    func() config.Approval[config.ColdStart]
}

func (n *node) followApprovals(life context.Context, env loop.Env) *approvals {
	a := &approvals{floors.Open(env), keepReading(life, n, n.folder.CheckersApproval), keepReading(life, n, n.folder.ColdStartApproval)}
	loop.Every(env, rereadEvery, func() { // so that the peers hear of each change, though nothing needs it yet
		a.checkers()
		a.quorumStart()
	})
	return a
}

func (a *approvals) checkers() config.CheckerKeys {
	return inForce(a.floors, floors.Checkers, a.readCheckers())
}

func (a *approvals) quorumStart() bool {
	approval := a.readStart()
	if approval.Serial == 0 && approval.Value == config.ColdStartAll {
		approval.Serial = floors.FirstWithdrawal
	}
	return inForce(a.floors, floors.ColdStart, approval) == config.ColdStartQuorum
}

// inForce returns what is approved, or nothing if that has been withdrawn.
func inForce[T any](book *floors.Book, kind floors.Kind, approval config.Approval[T]) (value T) {
	if approval.Filed && book.Counts(kind, approval.Serial) {
		return approval.Value
	}
	return value
}

// KnowsWithdrawals reports whether a certifier runs, and has caught up on the data in its folder, which
// then shows every withdrawal. A folder at rest may be a snapshot, which looks just like the original.
func KnowsWithdrawals(f *config.Folder) bool {
	data := f.Path(config.DataDir)
	return pidfile.Held(f.Path(config.PIDFile)) && config.Exists(filepath.Join(data, stampFile)) && !isCopy(data) && !rollback.Unproven(f)
}
