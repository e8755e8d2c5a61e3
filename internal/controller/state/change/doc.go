// Package change works out what a tenant's change would do, as a draft over a state that it only reads. A change is a list of edits,
// and each kind of edit has a file of its own.
package change
