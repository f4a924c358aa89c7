// Package upgrade changes the program that a running node uses.
//
// A node's own operator stages a program, which is the consent to run it (stage.go). The network's operator
// asks each node to start it as a spare (question.go), and then signs a roster that names it and a
// round. Each node leaves to its spare once it has seen that round certified (follow.go, package keeper).
//
// To consensus, a switch is a crash of every node on intact disks, which it survives at any instant. The stored
// format does not change with the program, so each promise and lock binds the next program as it did the last. The
// round only makes the nodes leave together, and safety does not rest on that. What a switch
// adds to a crash is rollback.Continuity, which spares the network the wait for its dead machines.
package upgrade

import (
	"fmt"

	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/ops/formats"
	"keelstone.example/keelstone/internal/sys/release"
)

// Own describes this program.
func Own() roster.Program {
	return roster.Program{Name: release.Version(), Protocol: wire.Version, OldestFormat: formats.Oldest(), NewestFormat: formats.Newest()}
}

// FormatFor returns the least format that this program is to store under a release.
func FormatFor(r roster.Release) int {
	if r.Admits(Own()) && Own().Keeps(r.Format) {
		return r.Format
	}
	return formats.Oldest()
}

// wanted returns the program that a node must start to obey a release, if it runs
// this one on data of a format. To raise the format, it starts the same one again.
func wanted(r roster.Release, format int) (_ roster.Program, must bool) {
	if !r.Admits(Own()) {
		return r.Program, true
	}
	return Own(), format < FormatFor(r)
}

// CheckCommand reports why this program must not change a network that runs a release. One that does not know the
// stored format might drop a part of the roster. Only the commands of an upgrade work across protocols.
func CheckCommand(r roster.Release, upgrading bool) error {
	if r.IsZero() || r.Format <= formats.Newest() && (upgrading || r.Program.Protocol == wire.Version) {
		return nil
	}
	return fmt.Errorf("the network runs %v, and this program is %v: give this command with that one", r.Program, Own())
}

// StageCommand is what a node's operator runs to let the node in a folder follow the network.
func StageCommand(folder string) string {
	return "keelstone upgrade stage --program FILE --sha256 HASH " + folder
}
