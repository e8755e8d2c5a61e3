package frame

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/encoded"
	"github.com/palisade-cloud/palisade/internal/controller/api/h2"
	"github.com/palisade-cloud/palisade/internal/controller/api/meter"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// Screen refuses, in an overload, a tenant's request that its route would refuse at once. It needs no goroutine, route or
// http.Request, which are two thirds of such a refusal. It admits nothing: whatever it lets through is judged as usual.
func (s *Server) Screen(ctx context.Context, request h2.Head) *h2.Refusal {
	path, read := request.Field(":path"), request.Field(":method") == http.MethodGet
	if !strings.HasPrefix(path, "/v1/tenants/") {
		return nil
	}
	if read && (!s.meter.Overloaded(meter.Read) || strings.Contains(path, "/changes/")) {
		return nil
	}
	if !read && (!s.Writes.Busy() || request.Field("idempotency-key") == "" || request.Field(inDoubtField) != "") {
		return nil
	}
	secret, _ := strings.CutPrefix(request.Field("authorization"), "Bearer ")
	var token *model.Token
	s.Backend.Peek(func(st *store.View) { token = st.TokenWithHash(model.HashToken(secret)) })
	if token == nil || token.Role != model.RoleTenant {
		return nil
	}
	c := &Caller{Server: s, Token: token, Payer: share.Holder{Tenant: token.Tenant, Token: uint64(token.ID)}, header: http.Header{}, intake: intakeIn(ctx)}
	if read {
		now := time.Now()
		if c.heed(s.meter.Screen(now, c.payer(), c.intake.unread(now))) == nil {
			return nil
		}
	} else if err := s.Writes.Shuts(token.Tenant, uint64(token.ID)); err == nil || client.CodeOf(c.gotNoTurn(err)) != client.CodeOverloaded {
		return nil
	}
	if c.intake != nil {
		c.intake.shared.Claim(c.Payer)
		c.intake.waste(meter.Refusal)
	}
	c.header["Content-Type"] = jsonType
	e := c.refused(Overloaded())
	return &h2.Refusal{Status: e.Status, Header: c.header, Body: bytes.Replace(overloadedText(), []byte(anyRequest), []byte(e.RequestID), 1)}
}

var inDoubtField, jsonType = strings.ToLower(client.InDoubtHeader), []string{"application/json"}

// anyRequest stands for the id in overloadedText.
const anyRequest = "$id"

var overloadedText = sync.OnceValue(func() []byte {
	var text bytes.Buffer
	e := Overloaded()
	e.RequestID = anyRequest
	_ = encoded.Write(&text, e) // a buffer takes all
	return text.Bytes()
})
