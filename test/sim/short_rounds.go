package sim

import "time"

// ShortRounds has rounds of 250 ms. Seeds take turns at an ordinary storm, at a shard that dies past its deadlines,
// which may pause the others for a second at most, and at a shard whose syncs outlast a round, which may cost no spend.
const ShortRounds = 126 * themeSeeds

func init() { addStory(ShortRounds, story{plan: (*plan).planShortRounds}) }

func (p *plan) planShortRounds(seed uint64) {
	p.roundLength, p.certifyDelay, p.stormTime = 250*time.Millisecond, min(p.certifyDelay, 300*time.Millisecond), min(p.stormTime, 15*time.Second)
	switch seed % 3 {
	case 1:
		p.planDeath(func(r *run, die func()) {
			die()
			r.requireRounds(time.Second)
		})
		p.mode, p.certifyDelay, p.stormTime = rolling, 0, 14*time.Second
		p.latency.Max, p.jobTime.Max = time.Millisecond, time.Millisecond
	case 2:
		p.mode, p.shards, p.replicas, p.maxRate, p.certifyDelay = sickly, max(p.shards, 2), 3, 0, 0
		p.story = func(r *run) {
			r.storm.sickened = true
			r.later(3*time.Second, func() { r.slowSyncs(r.between(300*time.Millisecond, 500*time.Millisecond), r.replicas(doomed)) })
		}
	}
}
