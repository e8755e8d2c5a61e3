// Package place chooses hosts for VMs. It only reads the state.
package place
