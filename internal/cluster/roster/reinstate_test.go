package roster

import (
	"crypto/ed25519"
	"encoding/json"
	"testing"
)

func TestARosterThatReinstatesAPresentKeySaysTheSameOnceItIsRead(t *testing.T) {
	n := NewNode(Gateway, 0, 0)
	n.Key = make(ed25519.PublicKey, ed25519.PublicKeySize)
	var written, read Roster
	written.Put(n)
	written.Reinstate(n)
	text, err := json.Marshal(&written)
	if err == nil {
		err = json.Unmarshal(text, &read)
	}
	if err != nil || !read.SaysSameAs(&written) {
		t.Fatalf("it wrote %#v, and read %#v (%v)", written.Nodes, read.Nodes, err)
	}
}
