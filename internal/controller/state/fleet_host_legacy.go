package state

// storedIn returns the record as a format holds it. Release 0.4.0 gave Maintenance and FormerKeys one key, and so saved neither.
func (h Host) storedIn(f format) Host {
	if f < format6 {
		h.Maintenance, h.FormerKeys = false, nil
	}
	return h
}
