package compile

import (
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func compileTerm(t client.Term) (model.Term, *client.Error) {
	const mostSeconds = int(model.MaxLife / time.Second)
	switch {
	case t.TTLSeconds == nil && t.Expires.IsZero():
		return model.Term{}, nil
	case t.TTLSeconds == nil:
		return model.Term{Expires: max(model.DateOf(t.Expires), 1)}, nil // zero would mean never
	case !t.Expires.IsZero():
		return model.Term{}, frame.Fail(client.CodeInvalid, "ttl_seconds", "give a time to end at or a length of time, and not both")
	case *t.TTLSeconds < 1 || *t.TTLSeconds > mostSeconds:
		return model.Term{}, frame.Fail(client.CodeInvalid, "ttl_seconds", "a ttl is from 1 second to %d days, and not %d seconds; leave it out to mean no expiry", mostSeconds/86400, *t.TTLSeconds)
	}
	return model.Term{Life: time.Duration(*t.TTLSeconds) * time.Second}, nil
}
