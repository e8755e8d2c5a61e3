package resolver

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// format1 is the file of release 0.4.0.
type format1 struct {
	Format int `cbor:"1,keyasint"`
	Names  struct {
		Epoch   id.Epoch `cbor:"1,keyasint"`
		Entries []struct {
			_      struct{} `cbor:",toarray"`
			Tenant id.Tenant
			Name   names.Name
			Target names.Target
		} `cbor:"2,keyasint"`
	} `cbor:"2,keyasint"`
}

// readFormat1 puts each name in doubt, since that file does not say how old it is.
func readFormat1(data []byte) (names.Saved, bool) {
	var old format1
	if wire.Unmarshal(data, &old) != nil || old.Format != 1 {
		return names.Saved{}, false
	}
	saved := names.Saved{Epoch: old.Names.Epoch}
	for _, e := range old.Names.Entries {
		saved.Notes = append(saved.Notes, names.Note{Tenant: e.Tenant, Name: e.Name, Fact: &names.Fact{Target: e.Target}, Doubted: true})
	}
	return saved, true
}
