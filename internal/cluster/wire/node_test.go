package wire_test

// These tests see every message that a real node has.
import _ "keelstone.example/keelstone/internal/node"
