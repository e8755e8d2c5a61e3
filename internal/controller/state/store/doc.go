// Package store holds the replicated state: records, which snapshots keep, and indexes, which are worked out from records as they
// are stored and loaded. One goroutine writes, through a Txn. Others read the Views that Freeze makes, and take no lock.
// freeze.go says what that asks of a writer.
package store
