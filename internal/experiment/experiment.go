// Package experiment switches on designs that are built only to be measured. With none of its variables set, nothing changes.
package experiment

import (
	"os"
	"sync/atomic"
	"time"
)

// PlainLeases keeps the leader from naming a panel, so that only controllers renew leases.
var PlainLeases = os.Getenv("PALISADE_PLAIN_LEASES") != ""

// Duration returns the variable's value, or usual if it is not set. A bad value must not pass for a measurement, so it panics.
func Duration(variable string, usual time.Duration) time.Duration {
	text := os.Getenv(variable)
	if text == "" {
		return usual
	}
	d, err := time.ParseDuration(text)
	if err != nil {
		panic(variable + ": " + err.Error())
	}
	return d
}

// Delivery is "whole" (as when it is empty, but bytes are counted), "scoped" or "silent".
var Delivery = os.Getenv("PALISADE_DELIVERY")

var (
	// Scoped sends a group's ingress rules only to hosts with a VM in it. Only the userspace filter can work so.
	Scoped = Delivery == "scoped" || Silent
	// Silent also sends no update that scoping has emptied. The replica acknowledges it for the host.
	Silent = Delivery == "silent"
)

// Received counts the bytes of the host protocol that this process has read, while Delivery is set.
var Received atomic.Int64
