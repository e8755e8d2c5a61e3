package fleet

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

func (s routes) certificateRoutes() {
	frame.Route(s.Server, frame.Op("get-api-certificate", "GET /v1/api-certificate", frame.Operators, "Read the operator's own certificate for the API"),
		func(ctx context.Context, _ *struct{}) (*frame.Reply[client.APICertificate], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, _ *frame.Caller) (client.APICertificate, error) {
				if st.APICertificate() == nil {
					return client.APICertificate{}, model.NoAPICertificate()
				}
				return describeCertificate(st.APICertificate()), nil
			})
		})
	frame.Route(s.Server, frame.Op("set-api-certificate", "PUT /v1/api-certificate", frame.Operators, "Have every controller show that certificate, with no restart"), s.setCertificate)
	frame.Route(s.Server, frame.Op("remove-api-certificate", "DELETE /v1/api-certificate", frame.Operators, "Go back to the cluster's own authority"),
		func(ctx context.Context, _ *struct{ frame.Keyed }) (*struct{}, error) {
			_, err := s.Submit(ctx, &apply.Command{SetAPICertificate: new(apply.SetAPICertificate)})
			return nil, err
		})
}

func (s routes) setCertificate(ctx context.Context, in *struct {
	frame.Keyed
	Body client.APICertificateSpec
}) (*frame.Reply[client.APICertificate], error) {
	p, err := pki.ReadPublic([]byte(in.Body.Chain), []byte(in.Body.Key), nil, s.Date())
	if err != nil {
		return nil, frame.Fail(client.CodeInvalid, "", "%v", err)
	}
	c := &model.APICertificate{
		Chain: string(p.ChainPEM), Key: vm.Secret(p.KeyPEM), Names: pki.NamesIn(p.Leaf), Issuer: p.Leaf.Issuer.String(), SHA256: sha256.Sum256(p.Leaf.Raw),
		NotBefore: p.NotBefore.Unix(), NotAfter: p.NotAfter.Unix(),
	}
	if _, err := s.Submit(ctx, &apply.Command{SetAPICertificate: &apply.SetAPICertificate{Certificate: c}}); err != nil {
		return nil, err
	}
	return &frame.Reply[client.APICertificate]{Body: describeCertificate(c)}, nil
}

func describeCertificate(c *model.APICertificate) client.APICertificate {
	return client.APICertificate{Names: c.Names, Issuer: c.Issuer, SHA256: hex.EncodeToString(c.SHA256[:]), Expires: time.Unix(c.NotAfter, 0).UTC()}
}

// APICertificateProblems names a certificate in the last sixth of its life, and 30 days ahead at most. ACME clients renew with a third left.
func APICertificateProblems(st *store.View, now time.Time) []string {
	c := st.APICertificate()
	if c == nil {
		return nil
	}
	const remedy = "give a new one to `palisade api-certificate set`"
	ends := time.Unix(c.NotAfter, 0).UTC()
	switch left := ends.Sub(now); {
	case left < 0:
		return []string{fmt.Sprintf("the API's certificate expired at %s, so clients that call %s refuse it: %s", ends.Format(time.RFC3339), c.Names[0], remedy)}
	case left < min(ends.Sub(time.Unix(c.NotBefore, 0))/6, 30*24*time.Hour):
		return []string{fmt.Sprintf("the API's certificate expires at %s: %s", ends.Format(time.RFC3339), remedy)}
	}
	return nil
}

func CertificateGauge(s *frame.Server, st *store.View, flag func(name, help string, on bool)) {
	flag("api_certificate_ending", "Whether the operator's certificate for the API has expired, or soon will.", APICertificateProblems(st, s.Date()) != nil)
}
