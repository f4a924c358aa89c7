package changes

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/upgrade"
)

// stepsAfter lists what people must do to finish a replacement, in order.
func stepsAfter(o *operator.Operator, c *operator.Change) string {
	var approvals, keys, checkers, programs, gateways []string
	for _, n := range c.Joining {
		if !o.Roster.Release.IsZero() {
			programs = append(programs, onMachine(o, n, upgrade.StageCommand("%s")))
		}
		switch n.Role {
		case roster.Certifier:
			approvals = append(approvals, fmt.Sprintf("keelstone certifier approve --seat %d --address %s THEIR-FOLDER", n.Index, n.Address))
			if n.On != "" {
				keys = append(keys, fmt.Sprintf("%s writes the folder of %s once five have approved", n.On, n.Name))
			} else if !config.Exists(filepath.Join(o.FolderOf(n), config.KeyFile)) {
				keys = append(keys, onMachine(o, n, "keelstone restore %s --from BACKUP"))
			}
		case roster.Checker:
			checkers = append(checkers,
				onMachine(o, n, "keelstone keygen --out %s/"+config.AttestKeyFile),
				fmt.Sprintf("keelstone checker approve %s --node %s --public-key THAT-KEY", roster.CertifierName(n.Seat()), n.Name))
		case roster.Gateway:
			gateways = append(gateways, fmt.Sprintf("%s is now at %s", n.Name, o.Network.Gateways[n.Index]))
		}
	}
	for _, n := range slices.DeleteFunc(o.Roster.Servers(), among(c.Joining)) {
		if n.Role == roster.Checker && among(c.Joining)(roster.NewNode(roster.Certifier, 0, n.Seat())) { // its approval was in the lost folder
			checkers = append(checkers, fmt.Sprintf("keelstone checker approve %s --node %s --public-key ITS-ATTEST-KEY", roster.CertifierName(n.Seat()), n.Name))
		}
	}
	var text strings.Builder
	if slices.ContainsFunc(c.Joining, func(n roster.Node) bool { return n.Role == roster.Learner }) {
		text.WriteString("Each old replica that has a learner is shut out once that has caught up, and the other old nodes are now.")
	} else {
		text.WriteString("The old nodes are shut out.")
	}
	text.WriteString(" The rest needs no operator's key, and goes on if you stop this command:")
	number := 0
	step := func(what string, lines []string) {
		if len(lines) > 0 {
			number++
			fmt.Fprintf(&text, "\n%d. %s\n     %s", number, what, strings.Join(lines, "\n     "))
		}
	}
	step("Five other certifiers' operators confirm each new address with that seat's operator, and run:", approvals)
	copies, starts := machineSteps(o, c.Joining)
	step("Copy each folder to its machine:", copies)
	step("Each moved certifier's operator puts its "+config.KeyFile+" in the new folder, by hand or from a backup:", keys)
	step("Start the nodes, unless `keelstone up` or a service manager does:", starts)
	step("Each seat's operator approves its checkers:", checkers)
	step(fmt.Sprintf("Each node must run %v. Where another program is installed, it waits for:", o.Roster.Release.Program), programs)
	step(fmt.Sprintf("Give clients %s. If they use a proxy, point it here, and run `keelstone gateway url` again:", o.PublicPath()), gateways)
	if number == 0 {
		return strings.TrimSuffix(text.String(), ":") + "."
	}
	return text.String()
}

// machineSteps says what to copy where, and what to run there.
func machineSteps(o *operator.Operator, nodes []roster.Node) (copies, starts []string) {
	byMachine := func(a, b roster.Node) int { return strings.Compare(a.Machine(), b.Machine()) }
	for _, n := range slices.SortedStableFunc(slices.Values(nodes), byMachine) {
		if n.On != "" {
			continue
		}
		if o.Spread() {
			copies = append(copies, fmt.Sprintf("%s to %s", o.FolderOf(n), n.Machine()))
		}
		starts = append(starts, onMachine(o, n, "keelstone node %s"))
	}
	return copies, starts
}

// onMachine puts n's folder, as it is called on n's machine, into a command.
func onMachine(o *operator.Operator, n roster.Node, command string) string {
	command = fmt.Sprintf(command, o.FolderOnMachine(n))
	if o.Spread() {
		command += "    # on " + n.Machine()
	}
	return command
}
