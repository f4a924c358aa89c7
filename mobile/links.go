package mobile

import "keelstone.example/keelstone/voucher"

// Link is a voucher that any wallet can claim, once.
type Link struct{ link *voucher.Link }

// ParseLink reads a link that was mailed or scanned.
func ParseLink(text string) (*Link, error) {
	link, err := voucher.ParseLink(text)
	if err != nil {
		return nil, labelled(err)
	}
	return &Link{link}, nil
}

// Terms returns the voucher's. Anyone can make a link with any text, so check the issuer too.
func (l *Link) Terms() *Terms { return termsOf(l.link.Value) }

// Amount returns the voucher's.
func (l *Link) Amount() int64 { return int64(l.link.Amount) }

// Claim moves a link's voucher into this wallet. It is safe to repeat.
func (w *Wallet) Claim(link *Link) error {
	if link == nil {
		return errNull
	}
	return labelled(w.wallet.Claim(w.client.context(), link.link))
}

// PassRequest returns what to give the issuer for a pass, once a payment has checked a ticket in.
func (w *Wallet) PassRequest(payment []byte) ([]byte, error) {
	return result(w.wallet.PassRequest(payment))
}

// Event says which tickets a gate takes. The app implements it.
type Event interface {
	// Takes must compare the text and the lapse: another event of the issuer's may have a group of the same name.
	Takes(ticket *Terms) bool
}

// Admit checks a pass with no connection, and returns its ticket's text only the first time that a folder lists it.
// The folder must exist. A copied pass gets in once for each folder, so give each device a group of its own.
func (c *Client) Admit(pass []byte, issuer, group, folder string, event Event) (string, error) {
	if event == nil {
		return "", errNull
	}
	terms, err := (&Terms{Issuer: issuer}).parse()
	if err != nil {
		return "", err
	}
	gate := voucher.Gate{Network: c.client.Network().ID, Issuer: terms.Issuer, Group: group, Admitted: voucher.AdmissionsFolder(folder)}
	gate.Takes = func(ticket voucher.Terms) bool { return event.Takes(termsOf(ticket.Of(1))) }
	admitted, err := gate.Admit(c.context(), pass)
	if err != nil {
		return "", labelled(err)
	}
	return admitted.Text, nil
}
