package recovery

import (
	"fmt"
	"strings"
)

// advising adds to each message of a wait that these certifiers may need their operators' word. They answer no
// ballot until then, and the others soon lose their tenure, so the wait itself learns nothing of the cause.
func advising(waiting func(string), held []string) func(string) {
	return func(what string) {
		if len(held) > 0 && !strings.Contains(what, "resume") {
			what += fmt.Sprintf(". If `keelstone status` asks for it, run `keelstone resume --last-state` on %s", strings.Join(held, ", "))
		}
		waiting(what)
	}
}
