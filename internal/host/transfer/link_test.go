package transfer

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

func TestALinkNoticesAFailureBehindAMessageThatIsNotYetWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		here, there := net.Pipe()
		source := newLink(t.Context(), lanes{here}, "its target", func(bulk.Progress) {})
		target := newLink(t.Context(), lanes{there}, "its source", func(bulk.Progress) {})
		must(t, source.Send("early"))
		failure := source.End(errors.New("the mirror has failed"))
		synctest.Wait()
		if cause := target.End(errors.New("a symptom")); cause.Error() != failure.Error() {
			t.Errorf("the target blames %v", cause)
		}
		var message string
		if err := target.Receive(&message); message != "early" {
			t.Errorf("the message is lost: %v", err)
		}
	})
}
