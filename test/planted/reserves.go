package main

import "keelstone.example/keelstone/test/sim"

func init() { bugs = append(bugs, reserveBugs...) }

const (
	reservesFile = "internal/shard/propose/reserves.go"
	rotaFile     = "internal/shard/propose/rota.go"
)

var reserveBugs = []bug{
	plant("reserves-never-called", reservesFile, `owing != 0 {`, `false {`).in(sim.LateSeats),
	plant("reserves-called-at-once", reservesFile, `s.p.ledger.After(st.timing.due-now,`, `s.p.ledger.After(0,`).in(sim.LateSeats),
	plant("late-seat-stays-chosen", rotaFile, `min(max(late, 0), maxLateness) - r.lateness[seat]`, `0*late - r.lateness[seat]`).in(sim.LateSeats),
	plant("replaced-seat-stays-chosen", rotaFile, `min(2*r.lateness[seat]+missCost, maxLateness)`, `0`).in(sim.LateSeats),
	plant("nothing-is-forwarded", rotaFile, `return r.lateness[to] < forwardedLateness &&`, `return false &&`).in(sim.LateSeats),
	plant("failed-forwarder-is-kept", reservesFile, "			s.p.staffing.rota.barForwarding(r.seat, r.neighbourSeat, s.p.env.Elapsed())\n", "").in(sim.LateSeats),
	plant("forwarded-data-is-believed", "internal/certifier/check/forward.go", `== h.digest }`, `!= proof.Hash{} }`).
		by("internal/certifier/check", "TestANeighbourCannotAlterWhatItForwards"),
	plant("failed-reserve-is-waited-for", reservesFile, `(calledAt == 0 || s.p.flow.Overdue(calledAt, now))`, `calledAt == 0*now`).
		by("internal/shard", "TestAReserveThatFailsInItsTurnIsReplacedWithinTheRound"),
	plant("stranded-slice-is-kept", reservesFile, `(s.staff.stranded || s.needsPlan())`, `s.needsPlan()`).
		by("internal/shard", "TestASliceWhosePartsAreGoneIsBuiltAgainForTheReserves"),
	plant("all-seats-check", reservesFile, `if p.staffing.busy {`, `if false {`).in(sim.LateSeats),
}
