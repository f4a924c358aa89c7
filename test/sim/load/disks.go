package load

// verySlowDisks makes one shard's syncs take longer than a round, so that marking a spend takes four
// rounds. The shard must refuse most of its spends. It still loses a few that it takes between two spells of refusing.
func verySlowDisks(r *run) {
	r.warmUp(traffic{spends: 20_000})
	r.each(r.Roster.Replicas(1), func(m *machine) { m.syncTime = 1500 * ms })
	slow := r.wait("slow", 25*second)
	slow.atMost("% expired or unknown", 1, slow.percent(newSpend, expired, unknown))
}
