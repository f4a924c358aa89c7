package node

// slackenTimers has nothing to do here, where the system joins timers by itself.
func slackenTimers() {}
