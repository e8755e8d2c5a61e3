#!/bin/bash
# Writes a static binary archive, a .deb and the Terraform provider for each architecture to dist/. Run it by `make dist`.
set -euo pipefail
cd "$(dirname "$0")/.."

VERSION=$(go run ./cmd/palisade --version | cut -d' ' -f3)
export VERSION ARCH STAGE

modules='{{with .Module}}{{if not (or .Main .Replace)}}{{.Path}}@{{.Version}} {{.Dir}}{{end}}{{end}}'
for_target() { CGO_ENABLED=0 GOOS=linux GOARCH=$ARCH "$@"; }

# Prints the licences and notices of Go, and of the projects whose names and folders it reads.
notices() {
	local name dir
	{ echo "Go $(go env GOROOT)" && sort -u; } | while read -r name dir; do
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
	for_target go build -trimpath -ldflags='-s -w' -o "$STAGE/" ./cmd/palisade
	for_target bridge/go.sh 0.5 build -ldflags='-s -w' -o "$PWD/$STAGE/" ./cmd/palisade-bridge
	for_target bridge/go.sh 0.6 build -ldflags='-s -w' -o "$PWD/$STAGE/palisade-bridge-0.6" ./cmd/palisade-handover
	cp -r LICENSE CHANGELOG.md docs dist/completions packaging/*.service packaging/{alerts.yml,dashboard.json,*.conf} "$STAGE"
	{
		echo "xterm.js internal/controller/console/static/xterm"
		for_target go list -deps -f "$modules" ./cmd/palisade
		for_target bridge/go.sh 0.5 list -deps -f "$modules" ./cmd/palisade-bridge
		for_target bridge/go.sh 0.6 list -deps -f "$modules" ./cmd/palisade-handover
	} | notices >"$STAGE/THIRD-PARTY"
	tar -C dist --owner=0 --group=0 -czf "$STAGE.tar.gz" "$name"
	go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0 package --config packaging/nfpm.yaml --packager deb --target dist
	rm -r "$STAGE"

	# It unpacks into a folder of plugins.
	provider=$STAGE/palisade.internal/palisade/palisade/$VERSION/linux_$ARCH
	for_target go build -C terraform -trimpath -ldflags='-s -w' -o "$PWD/$provider/terraform-provider-palisade" .
	cp LICENSE "$provider"
	for_target go list -C terraform -deps -f "$modules" . | notices >"$provider/THIRD-PARTY"
	tar -C "$STAGE" --owner=0 --group=0 -czf "dist/terraform-provider-$name.tar.gz" palisade.internal
	rm -r "$STAGE"
done

rm -r dist/completions
(cd dist && sha256sum palisade_* terraform-provider-* >SHA256SUMS)
