package resolver

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// answering gives the same records for any question.
func answering(rcode int, records ...string) func([]byte) []byte {
	return func(raw []byte) []byte {
		q, _ := readQuery(raw)
		m := q.reply(rcode)
		for _, r := range records {
			m.Answer = append(m.Answer, must(dns.NewRR(r)))
		}
		m.Extra, m.Compress = append(m.Extra, must(dns.NewRR("pypi.org. 60 A 192.0.2.99"))), true
		return must(m.Pack())
	}
}

// attentive is a filter that notes what it is told, or refuses it.
type attentive struct {
	numbered
	told []string
	err  error
}

func (a *attentive) Learn(_ id.VM, r flow.Resolution) error {
	a.told = append(a.told, fmt.Sprint(r.Name.Text, " ", r.Addrs, " ", r.TTL))
	return a.err
}

func TestOnlyTheAddressesOfTheQuestionsChainAreOpened(t *testing.T) {
	var long []string
	for i := range 16 {
		long = append(long, fmt.Sprintf("%d. 60 CNAME %d.", i, i+1))
	}
	for what, c := range map[string]struct {
		records []string
		want    string
	}{
		"several":        {[]string{"pypi.org. 60 A 192.0.2.2", "PYPI.org. 30 A 192.0.2.1", "pypi.org. 60 A 192.0.2.2"}, "[192.0.2.1 192.0.2.2] 30s"},
		"no TTL":         {[]string{"pypi.org. 0 A 192.0.2.1"}, "[192.0.2.1] 0s"},
		"a negative TTL": {[]string{"pypi.org. 2147483648 A 192.0.2.1"}, "[192.0.2.1] 0s"},
		"a year":         {[]string{"pypi.org. 31536000 A 192.0.2.1"}, "[192.0.2.1] 168h0m0s"},
		"out of order":   {[]string{"b.cdn. 60 A 192.0.2.1", "a.cdn. 5 CNAME b.cdn.", "pypi.org. 60 CNAME A.cdn."}, "[192.0.2.1] 5s"},
		"a long chain":   {append(long, "pypi.org. 60 CNAME 0.", "16. 60 A 192.0.2.1"), "[192.0.2.1] 1m0s"},
		"unrelated":      {[]string{"evil.test. 60 A 192.0.2.9", "pypi.org. 60 A 192.0.2.1", "pypi.org. 1 CH A 192.0.2.8"}, "[192.0.2.1] 1m0s"},
		"only unrelated": {[]string{"evil.test. 60 CNAME pypi.org.", "evil.test. 60 A 192.0.2.9"}, ""},
		"a loop":         {[]string{"pypi.org. 60 CNAME a.cdn.", "a.cdn. 60 CNAME pypi.org."}, ""},
		"another family": {[]string{"pypi.org. 60 AAAA 2001:db8::1"}, ""},
	} {
		h, network := start(t, "", upstream(t, answering(dns.RcodeSuccess, c.records...))), new(attentive)
		h.Network = network
		h.handleA(t, "PyPI.org.")
		if want := []string{"pypi.org " + c.want}; !slices.Equal(network.told, want) && (c.want != "" || network.told != nil) {
			t.Errorf("%s: the filter is told %q, want %q", what, network.told, c.want)
		}
	}
}

func (h *host) handleA(t *testing.T, name string) (m dns.Msg) {
	t.Helper()
	if err := m.Unpack(h.handle(t.Context(), names.Asker{Tenant: 1, VM: app}, policy.UDP, must(new(dns.Msg).SetQuestion(name, dns.TypeA).Pack()))); err != nil {
		t.Fatal(err)
	}
	return m
}

func TestAnUpstreamThatFailsOpensNothing(t *testing.T) {
	for _, rcode := range []int{dns.RcodeServerFailure, dns.RcodeNameError, dns.RcodeRefused} {
		h, network := start(t, "", upstream(t, answering(rcode, "pypi.org. 60 A 192.0.2.1"))), new(attentive)
		h.Network = network
		if got := h.handleA(t, "pypi.org.").Rcode; got != rcode || network.told != nil {
			t.Errorf("for the code %d the VM gets %d, and the filter is told %q", rcode, got, network.told)
		}
	}
}

func TestNoAddressIsGivenThatTheFilterLacks(t *testing.T) {
	h := start(t, "", upstream(t, answering(dns.RcodeSuccess, "pypi.org. 60 A 192.0.2.1")))
	h.Network = &attentive{err: flow.ErrTooManyAnswers}
	h.gives(t, app, "pypi.org", "SERVFAIL")
}

func TestADamagedAnswerGivesNoMoreAddressesThanItHas(t *testing.T) {
	whole := answering(dns.RcodeSuccess, "pypi.org. 60 CNAME a.cdn.", "a.cdn. 60 A 192.0.2.1")(must(new(dns.Msg).SetQuestion("pypi.org.", dns.TypeA).Pack()))
	r := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		raw := slices.Clone(whole)
		raw[r.IntN(len(raw))] = byte(r.Uint32())
		if addrs, ttl := addressesIn(raw[:min(len(raw), headerSize+r.IntN(2*len(raw)))]); len(addrs) > 1 || ttl < 0 || ttl > 7*24*time.Hour {
			t.Fatalf("%x gives %v for %v", raw, addrs, ttl)
		}
	}
}
