package wire

// Forecast is how long a replica has until it is full, at the pace of the last weeks.
type Forecast struct {
	_                    struct{} `cbor:",toarray"`
	Known                bool
	MemoryDays, DiskDays float64
}

// MaxDays is a century, and stands for any longer time.
const MaxDays = 36_500
