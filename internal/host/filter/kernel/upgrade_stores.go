package kernel

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cilium/ebpf"
)

// narrowStores is where release 0.3.0 pinned its outer map of stores, which had too few slots.
const narrowStores = "stores"

// widenStores gives the stores of release 0.3.0 the same slots in the present outer map. That release's program, which holds on
// to its own, reads the same arrays meanwhile. Its pin goes last, so the next agent does the work again if this one is killed.
func (in *instance) widenStores(narrowIDs, ids []uint32) error {
	pin := filepath.Join(in.dir, narrowStores)
	outer, err := ebpf.LoadPinnedMap(pin, nil)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer outer.Close()
	narrow, filled, err := in.openOuterMap(outer, storeSpec, narrowIDs)
	if err != nil {
		return err
	}
	wide, _, err := in.openOuterMap(in.Stores, storeSpec, ids)
	if err != nil {
		return err
	}
	for _, slot := range filled {
		array, err := narrow.get(slot)
		if err == nil {
			err = errors.Join(wide.fill(slot, array), array.Close())
		}
		if err != nil {
			return fmt.Errorf("taking over the policy of release 0.3.0: %w", err)
		}
	}
	return os.Remove(pin)
}
