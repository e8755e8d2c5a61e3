package repository

import (
	"net/http"
	"strings"

	"github.com/palisade-cloud/palisade/internal/node/signing"
)

// noKey is given to the library in place of both keys. Its signature is worthless, but names the region that it has found for the bucket.
const noKey = "none"

// errUnsigned says nothing of the repository, which has not been asked.
const errUnsigned = cause("no controller answers to sign the request")

// signedBy sends each request under a controller's signature.
type signedBy struct {
	sign    signing.Signer
	address string
	next    http.RoundTripper
}

func (s signedBy) RoundTrip(request *http.Request) (*http.Response, error) {
	signed, err := s.signed(request)
	if err == nil {
		return s.next.RoundTrip(signed)
	}
	if request.Body != nil {
		request.Body.Close()
	}
	return nil, err
}

func (s signedBy) signed(request *http.Request) (*http.Request, error) {
	_, scope, _ := strings.Cut(request.Header.Get("Authorization"), noKey+"/") // DATE/REGION/SERVICE/…
	_, scope, _ = strings.Cut(scope, "/")
	region, _, _ := strings.Cut(scope, "/")
	answer, err := s.sign(request.Context(), signing.Request{Address: s.address, Method: request.Method, URL: request.URL.String(), Header: request.Header, Region: region})
	if err != nil {
		return nil, errUnsigned // Whatever went wrong on the way to a controller must not pass for a fault of the bucket.
	}
	if answer.Refusal != "" {
		return nil, withheldError{cause(answer.Refusal)}
	}
	signed := request.Clone(request.Context())
	signed.Header.Set("Authorization", answer.Authorization)
	signed.Header.Set("X-Amz-Date", answer.Date)
	return signed, nil
}

// withheldError is a controller's refusal to sign, which no other attempt changes.
type withheldError struct{ cause }

func (w withheldError) Unwrap() error { return w.cause }
