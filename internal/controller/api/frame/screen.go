package frame

import (
	"bytes"
	"net/http"
	"strings"
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/api/encoded"
	"github.com/palisade-cloud/palisade/internal/controller/api/meter"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// screen refuses, in an overload, a tenant's read that the meter would refuse, with no route, charge of memory or encoder.
// It admits nothing: whatever it lets through is judged as usual.
func (s *Server) screen(w http.ResponseWriter, r *http.Request) (refused bool) {
	if !s.meter.Overloaded(meter.Read) || r.Method != http.MethodGet || !strings.HasPrefix(r.URL.Path, "/v1/tenants/") || strings.Contains(r.URL.Path, "/changes/") {
		return false
	}
	c := s.newCaller(w, r)
	hash := model.HashToken(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	s.Backend.Peek(func(st *store.View) { c.Token = st.TokenWithHash(hash) })
	if c.Token == nil || c.Token.Role != model.RoleTenant {
		return false
	}
	c.Payer = c.holder()
	verdict := s.meter.Screen(c.Began, c.payer(), c.Unread)
	if !verdict.Refused {
		return false
	}
	if c.intake != nil {
		c.intake.shared.Claim(c.Payer)
	}
	e := c.refused(c.heed(verdict))
	c.header.Set("Content-Type", "application/json")
	c.Answer.WriteHeader(e.Status)
	_, _ = c.Answer.Write(bytes.Replace(overloadedText(), []byte(anyRequest), []byte(e.RequestID), 1)) // the client has gone
	c.settleTime()
	c.Answer.finish()
	return true
}

// anyRequest stands for the id in overloadedText.
const anyRequest = "$id"

var overloadedText = sync.OnceValue(func() []byte {
	var text bytes.Buffer
	e := Overloaded()
	e.RequestID = anyRequest
	_ = encoded.Write(&text, e) // a buffer takes all
	return text.Bytes()
})
