package state

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestTheAPIsCertificateIsKeptUntilItIsRemoved(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	remove := apply.Command{SetAPICertificate: new(apply.SetAPICertificate)}
	f.refused(remove, model.CodeNotFound)
	for _, name := range []string{"api.example.com", "api.example.net"} {
		c := &model.APICertificate{Chain: "chain", Key: "key", Names: []string{name}, NotAfter: 1}
		f.must(apply.Command{SetAPICertificate: &apply.SetAPICertificate{Certificate: c}})
		f.Live = reload(t, f.Live)
		equal(t, "the certificate", string(model.Marshal(f.APICertificate())), string(model.Marshal(c)))
	}
	f.must(remove)
	equal(t, "whether there is one", reload(t, f.Live).APICertificate() != nil, false)
}
