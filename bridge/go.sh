#!/bin/bash
# Runs the go command on a bridge's source, as in `bridge/go.sh 0.5 build -o "$PWD/bin/" ./cmd/palisade-bridge`.
set -euo pipefail
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
"$(dirname "$0")/assemble.sh" "$1" "$source"
cd "$source"
# Without -trimpath, the build cache would hold a copy for each temporary folder.
GOFLAGS="${GOFLAGS:-} -trimpath -buildvcs=false" go "${@:2}"
