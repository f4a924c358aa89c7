//go:build nextrelease

package release

// Ahead gives this build the next protocol. It also has a name and a stored format of its own.
const Ahead = 1

func init() { version = "next" }
