package frame

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
)

// checkParameters refuses whatever would otherwise be ignored, or pass for its default: a parameter
// that is misspelt, empty, badly escaped or given twice, and a condition on a write that has none.
func checkParameters(known []*huma.Param, r *http.Request) error {
	find := func(in, name string) int {
		return slices.IndexFunc(known, func(p *huma.Param) bool { return p.In == in && p.Name == name })
	}
	for _, name := range [...]string{"If-Match", keyHeader} {
		if len(r.Header[name]) > 1 {
			return givenTwice(name)
		}
		if slices.Contains(r.Header[name], "") {
			return noValue(name)
		}
	}
	if condition := r.Header["If-Match"]; condition != nil && condition[0] != "*" && r.Method != http.MethodGet && find("header", "If-Match") < 0 {
		return Fail(client.CodeInvalid, "If-Match", "this route cannot be made conditional: leave the header out")
	}
	var seen uint64
	for pair := range strings.FieldsFuncSeq(r.URL.RawQuery, func(c rune) bool { return c == '&' }) {
		name, value, _ := strings.Cut(pair, "=")
		name, _ = url.QueryUnescape(name)
		value, err := url.QueryUnescape(value)
		switch i := find("query", name); {
		case i < 0:
			return Fail(client.CodeInvalid, fmt.Sprintf("%.80s", name), "unknown query parameter: /openapi.json lists this route's")
		case err != nil || strings.Contains(pair, ";"):
			return Fail(client.CodeInvalid, name, "it is not escaped as a URL needs: write %% as %%25 and ; as %%3B")
		case strings.TrimSpace(value) == "" && (!strings.HasSuffix(pair, "=") || name != "cursor" && name != "pending_vms"):
			return noValue(name)
		case seen&(1<<i) != 0 && (known[i].Explode == nil || !*known[i].Explode):
			return givenTwice(name)
		default:
			seen |= 1 << i
		}
	}
	return nil
}

func givenTwice(name string) *client.Error {
	return Fail(client.CodeInvalid, name, "it is given twice: give it once, so that what you mean is clear")
}

func noValue(name string) *client.Error {
	return Fail(client.CodeInvalid, name, "it has no value: give it one, or leave it out")
}
