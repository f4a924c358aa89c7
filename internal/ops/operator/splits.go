package operator

import "strings"

// SplitRequest begins the Request of a split.
const SplitRequest = "split "

// SplitsOff returns the shard that a split makes, and zero for any other change.
func (c *Change) SplitsOff() uint16 {
	if !strings.HasPrefix(c.Request, SplitRequest) {
		return 0
	}
	return c.Joining[0].Shard
}
