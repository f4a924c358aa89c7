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

// Verify checks one signature. It is a variable so that the nodes of a simulation, which
// share a process, need not each check the same one. Only package simloop sets it.
var Verify = func(key [ed25519.PublicKeySize]byte, message []byte, signature [ed25519.SignatureSize]byte) bool {
	return ed25519.VerifyWithOptions(key[:], message, signature[:], Options)
}
