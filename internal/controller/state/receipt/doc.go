// Package receipt makes a request that is sent twice apply once. It remembers the answers to idempotency keys, and the ids of requests.
package receipt
