// Package promises tests what clients sent and got back against Keelstone's
// promises. It shares no code with the product: its verifier is written from
// docs/reference/formats.md, and its gateway client from the .proto file.
//
// A Checker reads any number of histories (docs/reference/bench.md) as one record, in one
// pass. It keeps about 170 bytes for each state, and a request only while that
// is unanswered. Finish then reads the network back: every round, consistency
// proofs between them, and every state that the record tried to spend.
//
// The facts that it gathers do not depend on the order of the histories.
// docs/guarantees.md says which Rule stands for which promise.
//
// Gateways send spends again after a failover, so a lost spend shows as a position in
// two terms, or as rounds out of log order. With no proofs in a history, a Checker
// takes bench's word that each verified, and still verifies every binding in the
// read-back. TestEachDoctoredRecordBreaksItsRule shows that each rule can fail.
package promises
