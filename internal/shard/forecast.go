package shard

import "keelstone.example/keelstone/internal/shard/forecast"

func (r *Replica) newForecaster() *forecast.Forecaster {
	return forecast.New(r.env, forecast.Config{
		MemoryCap: r.cfg.MemoryCap, MachineMemory: r.cfg.MachineMemory, Rounds: r.rounds,
		Usage: func() (forecast.Usage, bool) { return r.ledger.Usage() }, // a reload replaces the ledger
	})
}
