// Package maximum holds the limits that the state machine enforces and that the CLI also has to know.
package maximum

const (
	// TextLength bounds a description, a label's value or an idempotency key, in bytes.
	TextLength = 255
	// Blocks is how many blocks a tenant can have, and how many more the operator can give it.
	Blocks = 10_000
	// BlocksListed leaves one list room for repeats.
	BlocksListed = 2 * Blocks
	// ListEntries is how many entries a tenant's address lists can have together. The largest provider's file has about 38,000.
	ListEntries = 50_000
)
