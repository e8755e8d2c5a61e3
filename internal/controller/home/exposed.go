package home

import (
	"bytes"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/node/backup"
)

// CheckClosedToVMs refuses to restore a controller at an address that the backup's hosts let their VMs reach.
// It cannot wait for them to close it, as one that joins does: they hear of it only from itself, once they are resumed.
func CheckClosedToVMs(spec ControllerSpec, b *backup.Backup) error {
	st, err := state.Load(bytes.NewReader(b.State))
	if err != nil {
		return fmt.Errorf("reading the backup's state: %w", err)
	}
	record, err := (&Controller{controllerSettings: controllerSettings{ControllerSpec: spec}}).Record()
	if err != nil {
		return err
	}
	if addr, open := st.OpenToVMs(&record); open {
		return fmt.Errorf("VMs could reach this controller at %s until every host has rejoined: use the address of a controller that the backup has, "+
			"or one in a closed network; or keep VMs from this machine with a firewall, and add --firewalled", addr)
	}
	return nil
}

// checkOutsidePools refuses an address that a tenant has or may get, which no firewall makes safe.
func checkOutsidePools(spec ControllerSpec, st *store.View) error {
	record, err := (&Controller{controllerSettings: controllerSettings{ControllerSpec: spec}}).Record()
	if err != nil {
		return err
	}
	if refusal := st.CheckSuccessor(&record); refusal != nil {
		return refusal
	}
	return nil
}
