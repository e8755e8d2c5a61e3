// Package model has the records of the replicated state, its refusals, and the checks that need no state.
package model
