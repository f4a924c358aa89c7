package node

import (
	"context"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/internal/cluster/loop"
)

// approvals is what a certifier's folder approves, less what was withdrawn after the folder was copied. Its methods are called on the loop.
type approvals struct {
	floors       *floors.Book
	readCheckers func() floors.CheckerList
	readStart    func() config.Approval[config.ColdStart]
}

func (n *node) followApprovals(life context.Context, env loop.Env) *approvals {
	a := &approvals{floors.Open(env), keepReading(life, n, n.folder.CheckerList), keepReading(life, n, n.folder.ColdStartApproval)}
	loop.Every(env, rereadEvery, func() { // so that the peers hear of each change, though nothing needs it yet
		a.checkers()
		a.quorumStart()
	})
	return a
}

func (a *approvals) checkers() config.CheckerKeys {
	return a.floors.Checkers(a.readCheckers())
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
