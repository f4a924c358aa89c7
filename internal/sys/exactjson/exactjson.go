// Package exactjson refuses JSON that encoding/json would change in silence: a member
// that is given twice or left out, and a list that does not fit its array.
package exactjson

import (
	"encoding/json"
	"fmt"
)

// List fills into from a list of just that length. what names the items in an error.
func List[T any](data []byte, into []T, what string) error {
	var items []T
	if err := json.Unmarshal(data, &items); err != nil {
		return err
	}
	if len(items) != len(into) {
		return fmt.Errorf("%s: want %d, got %d", what, len(into), len(items))
	}
	copy(into, items)
	return nil
}
