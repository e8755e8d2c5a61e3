#!/bin/bash
# Writes a static binary archive and a .deb for each architecture to dist/. Run it by `make dist`.
set -euo pipefail
cd "$(dirname "$0")/.."

VERSION=$(go run ./cmd/palisade --version | cut -d' ' -f3)
export VERSION ARCH STAGE

# Prints the licences and notices of all the other projects' code that is linked into the programs.
notices() {
	local name dir modules='{{with .Module}}{{if not .Main}}{{.Path}}@{{.Version}} {{.Dir}}{{end}}{{end}}'
	{
		echo "Go $(go env GOROOT)"
		echo "xterm.js internal/controller/console/static/xterm"
		export CGO_ENABLED=0 GOOS=linux GOARCH=$ARCH
		{ go list -deps -f "$modules" ./cmd/palisade && bridge/go.sh list -deps -f "$modules" ./cmd/palisade-bridge; } | sort -u
	} | while read -r name dir; do
		printf '\n======== %s\n\n' "$name"
		find "$dir/" -maxdepth 1 -type f -iregex '.*/\(licen[cs]e\|copying\|notice\)[^/]*' | sort | xargs -r -d '\n' cat
	done
}

rm -rf dist
mkdir -p dist/completions
for shell in bash zsh fish; do
	go run ./cmd/palisade completion $shell >dist/completions/palisade.$shell
done

for ARCH in amd64 arm64; do
	name=palisade_${VERSION}_linux_$ARCH
	STAGE=dist/$name
	CGO_ENABLED=0 GOOS=linux GOARCH=$ARCH go build -trimpath -ldflags='-s -w' -o "$STAGE/" ./cmd/palisade
	CGO_ENABLED=0 GOOS=linux GOARCH=$ARCH bridge/go.sh build -ldflags='-s -w' -o "$PWD/$STAGE/" ./cmd/palisade-bridge
	cp -r LICENSE CHANGELOG.md docs dist/completions packaging/*.service packaging/{alerts.yml,*.conf} "$STAGE"
	notices >"$STAGE/THIRD-PARTY"
	tar -C dist --owner=0 --group=0 -czf "$STAGE.tar.gz" "$name"
	go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0 package --config packaging/nfpm.yaml --packager deb --target dist
	rm -r "$STAGE"
done

rm -r dist/completions
(cd dist && sha256sum palisade_* >SHA256SUMS)
