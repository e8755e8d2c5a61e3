package resolver

import (
	"testing"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownAnOperatorsUndottedNameIsSaidNotToExist(t *testing.T) {
	h := start(t, "", upstream(t, saying(dns.RcodeSuccess)))
	atFirst := must(h.lookUp(t, app, "corp.internal"))
	h.gives(t, app, "mirror.corp.internal", theirs)
	known.Issue(t, atFirst == "NXDOMAIN")
}
