package resolver

import (
	"testing"
	"testing/synctest"

	"github.com/miekg/dns"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownAnOperatorsUndottedNameIsSaidNotToExist(t *testing.T) {
	h := start(t, "", upstream(t, saying(dns.RcodeSuccess)))
	atFirst := must(h.lookUp(t, app, "corp.internal"))
	h.gives(t, app, "mirror.corp.internal", theirs)
	known.Issue(t, atFirst == "NXDOMAIN")
}

// The host hears that the name has passed on, and the controllers are gone before it can ask to whom.
func TestKnownANameThatChangesHandsAsAnOutageBeginsFails(t *testing.T) {
	var got string
	synctest.Test(t, func(t *testing.T) {
		h := start(t, "")
		h.gives(t, app, "db.internal", "0.0.0.1")
		h.passOn(1, nil)
		got = must(h.lookUp(t, app, "db.internal"))
	})
	known.Issue(t, got == "SERVFAIL")
}
