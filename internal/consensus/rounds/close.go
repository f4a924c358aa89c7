package rounds

// Close releases the files. The loop must have stopped, with no job running.
func (k *Keeper) Close() error { return k.history.Close() }
