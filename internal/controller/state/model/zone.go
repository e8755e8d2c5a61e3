package model

import "github.com/palisade-cloud/palisade/internal/core/fold"

// A zone is what may lose its power or its network as one. It has no record: it exists while a machine names it.

// CleanZone returns a zone's name as it is stored, in lower case. The empty name stands for no zone.
func CleanZone(zone string) (string, *Error) {
	if zone == "" {
		return "", nil
	}
	zone, err := CleanWord("zone", zone)
	return fold.Text(zone), err
}

// CheckZone refuses a name that no zone could have.
func CheckZone(zone string) error {
	if _, err := CleanZone(zone); err != nil {
		return err
	}
	return nil
}

// MaxZones bounds the trees that a placement looks at.
const MaxZones = 64

// Zone is what a tenant may know of one.
type Zone struct {
	Name string
	// Open says that some host there takes new VMs, if it has the room.
	Open bool
}
