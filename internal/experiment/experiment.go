// Package experiment switches on designs that are built only to be measured. With none of its variables set, nothing changes.
package experiment

import (
	"os"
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
