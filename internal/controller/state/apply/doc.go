// Package apply has the commands of the log and their encoding, and makes every write that they ask for.
package apply
