package state

import "testing"

func TestTheAPIsCertificateIsKeptUntilItIsRemoved(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	remove := Command{SetAPICertificate: new(SetAPICertificate)}
	f.refused(remove, CodeNotFound)
	for _, name := range []string{"api.example.com", "api.example.net"} {
		c := &APICertificate{Chain: "chain", Key: "key", Names: []string{name}, NotAfter: 1}
		f.must(Command{SetAPICertificate: &SetAPICertificate{c}})
		f.State = reload(t, f.State)
		equal(t, "the certificate", string(marshal(f.APICertificate())), string(marshal(c)))
	}
	f.must(remove)
	equal(t, "whether there is one", reload(t, f.State).APICertificate() != nil, false)
}
