package qemu

import (
	"path/filepath"
	"strings"
)

// forTenant is for an error whose text becomes a VM's reason. That then names files by their paths within the store, or else within the agent's folder.
func (d *Driver) forTenant(err error) error {
	if err == nil {
		return nil
	}
	store := filepath.Clean(d.cfg.Dir)
	agent := filepath.Dir(store)
	return withinStoreError{err, strings.NewReplacer(d.store.Dir()+"/", "", d.store.Dir()+":", "qemu:", store+"/", "", agent+"/", "", agent+":", ".:")}
}

type withinStoreError struct {
	cause error
	paths *strings.Replacer
}

func (e withinStoreError) Error() string { return e.paths.Replace(e.cause.Error()) }

func (e withinStoreError) Unwrap() error { return e.cause }
