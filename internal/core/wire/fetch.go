package wire

import "github.com/palisade-cloud/palisade/internal/core/policy"

// A fetch is a pull in datagrams, for a host that TCP does not serve. Witnesses relay them like any others.

// Fetch asks a replica for some parts of the answer to a pull.
type Fetch struct {
	ID RequestID `cbor:"190,keyasint"`
	// Addr is as in a Request.
	Addr policy.Endpoint `cbor:"191,keyasint"`
	// Pull is nil once a part has come.
	Pull  *Pull `cbor:"192,keyasint,omitempty"`
	Parts []int `cbor:"193,keyasint"`
	// Hedge says that the pull over TLS may only be slow. A replica then answers only if it has little to fetch, and all parts go at once.
	Hedge bool `cbor:"361,keyasint,omitempty"`
}

// Part is one of the Count that make up an encoded Pulled.
type Part struct {
	Fetch RequestID `cbor:"190,keyasint"`
	// Answer tells apart the answers to one fetch, should a replica forget the first.
	Answer uint64 `cbor:"191,keyasint"`
	Index  int    `cbor:"192,keyasint"`
	Count  int    `cbor:"193,keyasint"`
	Bytes  []byte `cbor:"194,keyasint"`
}

// PartSize fits one packet of any usual network, and PartsAtOnce fit one bundle.
const PartSize, PartsAtOnce = 1024, 32
