package qemu

import (
	"path/filepath"
	"strings"
)

// forTenant is for an error whose text becomes a VM's reason. That then names files by their paths within the store.
func (d *Driver) forTenant(err error) error {
	if err == nil {
		return nil
	}
	return withinStoreError{err, filepath.Clean(d.cfg.Dir) + "/"}
}

type withinStoreError struct {
	cause  error
	prefix string
}

func (e withinStoreError) Error() string { return strings.ReplaceAll(e.cause.Error(), e.prefix, "") }

func (e withinStoreError) Unwrap() error { return e.cause }
