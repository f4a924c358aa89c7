package wire

// Busy is the Error of an answer from a replica that is reading too much for others.
const Busy = "the replica is busy; try again"

// ErrorText returns err as an answer's Error field holds it.
func ErrorText(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}
