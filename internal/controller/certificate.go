package controller

import (
	"crypto/tls"
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/node/pki"
)

// publicCertificate keeps the operator's certificate parsed, from one handshake to the next.
type publicCertificate struct {
	mu     sync.Mutex
	stored *model.APICertificate
	parsed *tls.Certificate
}

// of returns nil if the state has none.
func (p *publicCertificate) of(st *store.View) (*tls.Certificate, error) {
	stored := st.APICertificate()
	if stored == nil {
		return nil, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if stored != p.stored {
		parsed, err := tls.X509KeyPair([]byte(stored.Chain), []byte(stored.Key))
		if err != nil {
			return nil, err
		}
		p.stored, p.parsed = stored, &parsed
	}
	return p.parsed, nil
}

func (c *controller) apiTLS(as *pki.ControllerCredentials) *tls.Config {
	var public publicCertificate
	return as.APITLS(func() (*tls.Certificate, error) { return public.of(c.replica.State()) })
}
