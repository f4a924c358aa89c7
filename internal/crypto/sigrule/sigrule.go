// Package sigrule states which Ed25519 signatures Keelstone accepts.
//
// Libraries disagree about crafted signatures, and two nodes that disagreed
// about a spend would build different trees. So there is one rule, which both
// the check of one signature (proof.PublicKey.Verify) and the check of a batch
// (package sigcheck) take from here.
package sigrule

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// Options is ZIP-215, under which single and batch checks agree, except that
// keys of small order are refused: anyone can sign for those.
var Options = &ed25519.Options{Verify: &ed25519.VerifyOptions{
	AllowSmallOrderA:   false,
	AllowSmallOrderR:   true,
	AllowNonCanonicalA: true,
	AllowNonCanonicalR: true,
}}
