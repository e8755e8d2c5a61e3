package repository

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// oldestFormat is that of release 0.4.0, whose entries have no seal. Its tables stay as they are, and later snapshots share its objects.
const oldestFormat = 1

// UnmarshalCBOR takes a table of either format, since a manifest may list indexes of both.
func (t *table) UnmarshalCBOR(data []byte) error {
	if cbor.Unmarshal(data, (*[]entry)(t)) == nil {
		return nil
	}
	var old []struct {
		_      struct{} `cbor:",toarray"`
		Place  int
		Object vm.Object
		Length int64
	}
	err := cbor.Unmarshal(data, &old)
	*t = nil
	for _, e := range old {
		*t = append(*t, entry{Place: e.Place, Object: e.Object, Length: e.Length})
	}
	return err
}
