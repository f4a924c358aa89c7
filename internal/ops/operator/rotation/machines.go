package rotation

import (
	"fmt"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
)

// A machine that another copy of the folder removed may have been sold or stolen, and once it is listed any repair
// can give it a replica. So its key returns only on the operator's word, or with a node of its that does.

// removedMachines lists the operator's machines whose keys the old key's last roster lacks.
func (f *findings) removedMachines() []roster.Machine {
	return slices.DeleteFunc(slices.Clone(f.own.Machines), func(m roster.Machine) bool {
		_, listed := f.held.PeerByKey(m.Key[:])
		return listed
	})
}

// leaveMachinesOut takes out of f.own the removed machines that do not return, and says what became of each.
// It asks about one that has a node which keeps its name, as that node needs a machine. It must come before leaveOut.
func (f *findings) leaveMachinesOut(how Options, returns func(roster.Node) bool) (advice []string, err error) {
	var undecided []string
	for _, m := range f.removedMachines() {
		name, nodes := m.Service().Name, f.own.NodesOn(m.Name)
		kept := slices.Contains(how.Keep, name)
		displaced := func(n roster.Node) bool { return f.isUsurped(n.Name) && n.Role != roster.Certifier }
		switch {
		case slices.Contains(how.BringBack, name), !kept && slices.ContainsFunc(nodes, func(n roster.Node) bool { return displaced(n) && returns(n) }):
			advice = append(advice, fmt.Sprintf("someone else removed the machine %s, and it is brought back", m.Name))
		case !kept && !how.Force && len(slices.DeleteFunc(slices.Clone(nodes), displaced)) > 0:
			undecided = append(undecided, name)
		default:
			for _, n := range nodes {
				n.On = ""
				f.own.Put(n)
			}
			f.own.RemoveMachine(m.Name)
			advice = append(advice, fmt.Sprintf("someone else removed the machine %s, and it stays removed: if it is still yours, `keelstone machine add` it again", m.Name))
		}
	}
	if len(undecided) > 0 {
		return nil, operator.ChoiceError(fmt.Sprintf("another copy of this folder removed these machines, or gave them new keys, and this folder has nodes on them: %s. "+
			"Run this command again: with --keep NAME for each that you changed, and --bring-back NAME for each that a thief did. "+
			"With --force, any other stays removed", strings.Join(undecided, ", ")))
	}
	return advice, nil
}
