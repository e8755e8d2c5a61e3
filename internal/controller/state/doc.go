// Package state is the state machine that controllers replicate. It alone validates writes, issues ids, places VMs and hands out
// addresses. It does no I/O and reads no clock, so the same commands give the same bytes everywhere.
//
// It is made of layers, each of which imports only those before it:
//
//   - model has the records, the refusals, and the checks that need no state.
//   - receipt remembers the answers to idempotency keys, and the ids of requests.
//   - store holds the records and their indexes. A View reads them, and a Txn writes them.
//   - place chooses hosts for VMs.
//   - change works out what a tenant's edits would do, and stores nothing.
//   - apply has the log's commands, and makes every write that they ask for.
//   - save writes and loads snapshots. It does not import place, change or apply.
//
// This package joins the layers in Live, and has the tests that drive the whole machine.
package state
