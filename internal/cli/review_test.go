package cli_test

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

func TestOnlyItsNameResumesATokenThatIsShutOut(t *testing.T) {
	resumed := make(chan []string, 1)
	// Only an upgrade from before 0.3.0 gives a real cluster such a token.
	api := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		var asked client.Resume
		if json.NewDecoder(r.Body).Decode(&asked) == nil {
			resumed <- asked.IDs
		}
		_ = json.NewEncoder(w).Encode(client.Page[client.Unreviewed]{Items: []client.Unreviewed{
			{Kind: client.ReviewTokens, ID: "tok-1", Name: "honest", Suspended: true, Token: &client.Token{MakerUnknown: true}},
			{Kind: client.ReviewTokens, ID: "tok-2", Name: "thief", Suspended: true, Token: &client.Token{MakerUnknown: true, ShutOut: true}},
		}})
	}))
	defer api.Close()
	operator := user{t, filepath.Join(t.TempDir(), "config.json")}
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: api.Certificate().Raw})
	if err := (access.Access{Endpoints: []string{api.URL}, CA: string(ca), Token: "pal_x"}).Save(operator.config); err != nil {
		t.Fatal(err)
	}
	operator.sees("review list tokens", `honest +suspended,maker-unknown.*\n.*thief +suspended,shut-out`)
	for command, want := range map[string]string{"review resume tokens --all": "[tok-1]", "review resume token thief": "[tok-2]"} {
		operator.sees(command, `resumed tokens \(1\)`)
		if got := fmt.Sprint(<-resumed); got != want {
			t.Errorf("%s resumes %s, want %s", command, got, want)
		}
	}
}
