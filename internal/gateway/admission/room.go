package admission

// Room is what a waiting room needs to know of the gateway behind it.
type Room struct {
	// Open is whether a phone that could wait may walk in. It is false well before the
	// gateway is full, so that the rest is left for those who cannot wait.
	Open bool
	// Pace is how many turns to call in a second, just now.
	Pace float64
	// Usual is what that comes to over some seconds. It is never zero.
	Usual float64
}
