package cli

import "testing"

func TestEndpointsAsReportsWriteThem(t *testing.T) {
	for _, text := range []string{" 192.0.2.1:20417", "192.0.2.1.20417", "192.0.2.1#20417", "192.0.2.1 port 20417", "192[.]0[.]2[.]1:20417", "[192.0.2.1]:20417", "[::ffff:192.0.2.1]:20417"} {
		if got := plainEndpoint(text); got != "192.0.2.1:20417" {
			t.Errorf("%q is %q", text, got)
		}
	}
	for text, want := range map[string]string{"::ffff:192.0.2.17": "192.0.2.17", "[192.0.2.17]": "192.0.2.17", "192.0.2.0/24": "192.0.2.0/24"} {
		if got := plainEndpoint(text); got != want {
			t.Errorf("%q is %q", text, got)
		}
	}
}
