package node

import (
	"context"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/diagnosis"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/vitals"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// watchVitals tells the gateways of the node's symptoms, and logs them, until life ends.
func (n *node) watchVitals(life context.Context) {
	var book diagnosis.Logbook
	tell := func(symptoms []wire.Symptom) {
		for _, gateway := range roster.Except(n.rosters.current().ServingGateways(), n.folder.Name) {
			n.transport.Send(gateway.Name, &wire.Symptoms{List: symptoms[:min(len(symptoms), wire.MaxSymptoms)]})
		}
		if n.folder.Self().Role != roster.Gateway { // which logs the whole network's problems
			book.Note(n.log, diagnosis.Local(n.folder.Name, symptoms))
		}
	}
	n.vitals.Run(life, tell, n.gauges(life)...)
}

func (n *node) gauges(life context.Context) []vitals.Gauge {
	gauges := []vitals.Gauge{n.gaugeProgram, n.gaugeQueues}
	switch s := n.service.(type) {
	case *looped:
		files := disk.OS(n.folder.Path(config.DataDir))
		gauges = append(gauges, vitals.Disk(files, &n.diskTimes), vitals.Loop(s.runner.Post), vitals.Falsehoods())
	case gatewayService:
		atOnce := func(work func()) { work() }
		gauges = append(gauges, s.gateway.Gauge, vitals.Loop(atOnce), vitals.Absent(life, s.gateway.Unheard, n.transport.Knock))
	}
	return gauges
}

func (n *node) gaugeProgram() []wire.Symptom {
	need := strings.Replace(n.follower.Need(), " "+n.folder.Dir+"`", " FOLDER`", 1) // anyone may ask for the status
	return vitals.When(need != "", wire.Symptom{Kind: wire.WrongProgram, Detail: need})
}

func (n *node) gaugeQueues() (seen []wire.Symptom) {
	for _, peer := range n.transport.Backlogged() {
		seen = append(seen, wire.Symptom{Kind: wire.FullLink, Peer: peer})
	}
	return seen
}
