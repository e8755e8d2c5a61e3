// Package console serves the web console: static files that call the public
// API from the browser, with the token that the user gives them.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is where Handler is mounted.
const Path = "/console/"

//go:embed static
var embedded embed.FS

const (
	// With no Trusted Types policy allowed, no string can become markup, even by a mistake here.
	basePolicy = "default-src 'none'; script-src 'self'; base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; trusted-types 'none'; "
	// pagePolicy lets the page load its own files and call its own API, and nothing else.
	pagePolicy = basePolicy + "style-src 'self'; img-src 'self'; connect-src 'self'; frame-src 'self'; frame-ancestors 'none'"
	// terminalPolicy is for the frame of the serial console, whose library writes style sheets as it runs.
	terminalPolicy = basePolicy + "style-src 'self' 'unsafe-inline'; frame-ancestors 'self'"
)

// Handler serves the files. They need no token, for they hold nothing of the cluster.
func Handler() http.Handler {
	static, err := fs.Sub(embedded, "static")
	if err != nil {
		panic(err)
	}
	files := http.StripPrefix(Path, http.FileServerFS(static))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		policy := pagePolicy
		if r.URL.Path == Path+"terminal.html" {
			policy = terminalPolicy
		}
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-cache")
		files.ServeHTTP(w, r)
	})
}
