package node

// birthOf is no help here, where copies keep it. Nor is it needed: APFS gives no inode number out twice.
func birthOf(string) int64 { return 0 }
