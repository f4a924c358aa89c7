package meters

// The metrics of the two seats that a busy shard holds in reserve.
var (
	ReserveCalls         = counter("reserve_calls_total", "Times that a seat in reserve was sent a slice, as one of the five that check it was late or gone.")
	NeedlessReserveCalls = counter("needless_reserve_calls_total", "Those after which the late seats still attested first.")
)
