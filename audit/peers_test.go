package main

import (
	"net/netip"
	"testing"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/client"
)

func TestListsAndNamesFollowTheModel(t *testing.T) {
	egress := func(r client.Rule) client.Edit {
		r.Direction, r.Protocol, r.Ports = client.Egress, client.UDP, "2"
		return client.Edit{AddRule: &client.AddRule{Group: "default", Rule: r}}
	}
	confined := func(peer client.Rule, entry string, then func(*record)) func(*record) {
		return func(r *record) {
			open := client.Rule{Direction: client.Egress, Protocol: client.Any, CIDR: "0.0.0.0/0"}
			list := &client.PutAddressList{Name: edgeList, AddressListSpec: client.AddressListSpec{Entries: []string{entry}}}
			r.commit(0, 42*second, 42*second+2, client.Edit{RemoveRule: &client.RemoveRule{Group: "default", Rule: &open}}, client.Edit{PutAddressList: list}, egress(peer))
			r.Guests = append(r.Guests, &guest{Tenant: outsider, VM: "outside", Host: "host0", Address: outsideAddress, Up: 1, Down: forever})
			then(r)
		}
	}
	call := func(arrives bool) func(*record) {
		return func(r *record) {
			r.send(packet{Protocol: client.UDP, Port: 2, From: web, To: outside, Public: netip.MustParseAddrPort("192.0.2.11:9"), Sent: 60 * second}, arrives)
		}
	}
	told := func(r *record) { r.Guests[web].Told = 43 * second; call(false)(r) }
	asks := func(name string, code int, addresses ...string) func(*record) {
		return func(r *record) { r.lookUp(45*second, name, code, addresses...) }
	}
	byName, byList := client.Rule{PeerDNS: "*.audit.test"}, client.Rule{PeerList: edgeList}
	tryDoctorings(t, sample, doctorings{
		"a listed address":          {confined(byList, "198.51.100.0/24", call(true)), nil},
		"an unlisted one":           {confined(byList, "198.51.100.128/25", call(true)), []string{oneFirewall}},
		"a listed one is dropped":   {confined(byList, "198.51.100.0/24", call(false)), []string{noNeedlessDrop}},
		"a named address":           {confined(byName, pool, call(true)), nil},
		"that of another name":      {confined(client.Rule{PeerDNS: "audit.test"}, pool, call(true)), []string{oneFirewall}},
		"a drop before any answer":  {confined(byName, pool, call(false)), nil},
		"a drop after one":          {confined(byName, pool, told), []string{noNeedlessDrop}},
		"a rule's name is answered": {confined(byName, pool, asks(siteName, dns.RcodeSuccess, outsideAddress.String())), nil},
		"it is refused":             {confined(byName, pool, asks(siteName, dns.RcodeRefused)), []string{namesConfine}},
		"another is answered":       {confined(byName, pool, asks(strayName, dns.RcodeSuccess, strayAddress)), []string{namesConfine}},
	})
}
