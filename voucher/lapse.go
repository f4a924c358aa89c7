package voucher

import (
	"cmp"
	"fmt"
	"time"
)

// moment is what a wallet knows of the time before it moves money. The issuer goes by the date of the payment's round,
// which is never before an earlier round's. So terms that a round's date has passed have lapsed, whatever the clocks say.
type moment struct {
	clock time.Time // the device's
	dated int64     // the newest round's date, in Unix milliseconds
}

func (w *Wallet) now() moment { return moment{w.clock(), w.proved.reachDate(0)} }

func (m moment) checkLapse(t Terms) error { return cmp.Or(t.checkLapseAt(m.clock), m.checkAhead(t)) }

// checkAhead is ErrLapsed if some terms have lapsed by the rounds' dates alone.
func (m moment) checkAhead(t Terms) error {
	date := time.UnixMilli(m.dated)
	if err := t.checkLapseAt(date); err != nil && t.checkLapseAt(m.clock) == nil {
		return fmt.Errorf("%w by the network's date, %s, which is ahead of this device's clock", err, date.UTC().Format(time.RFC3339))
	}
	return nil
}
