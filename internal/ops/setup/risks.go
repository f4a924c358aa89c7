package setup

import (
	"fmt"
	"slices"

	"keelstone.example/keelstone/internal/cluster/roster"
)

// Risks says where a network falls short of two aims: that no one machine stops
// a shard, and that no two stop the whole network. It has a line for each group
// of nodes that is too small or shares too few machines.
func Risks(r *roster.Roster) []string {
	var risks []string
	for _, p := range partsOf(r) {
		switch fatal := p.fatalMachines(); {
		case len(fatal) == 1:
			risks = append(risks, fmt.Sprintf("losing %s alone would stop %s", fatal[0], p.name))
		case len(fatal) == 2 && p.vital:
			risks = append(risks, fmt.Sprintf("losing %s and %s together would stop %s", fatal[0], fatal[1], p.name))
		}
	}
	return risks
}

// fatalMachines returns one machine whose loss stops the part, or else two, or else none.
func (p part) fatalMachines() []string {
	var machines []string
	for _, n := range append(slices.Concat(p.checkers...), p.members...) {
		machines = append(machines, n.Machine())
	}
	slices.Sort(machines)
	machines = slices.Compact(machines)
	stops := func(lost ...string) bool {
		return p.stopsWithout(func(n roster.Node) bool { return slices.Contains(lost, n.Machine()) })
	}
	if i := slices.IndexFunc(machines, func(machine string) bool { return stops(machine) }); i >= 0 {
		return machines[i : i+1]
	}
	for i, first := range machines {
		for _, second := range machines[i+1:] {
			if stops(first, second) {
				return []string{first, second}
			}
		}
	}
	return nil
}
