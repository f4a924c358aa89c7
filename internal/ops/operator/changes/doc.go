// Package changes plans each routine change to a running network: it splits and grows shards, moves
// replicas, replaces certifiers, adds and removes gateways and checkers, and sets the archive.
//
// Each refuses what would stop rounds or endanger data, drafts the next roster, and says what the
// network must show for the change to be over. Package operator makes that survive a crash.
package changes
