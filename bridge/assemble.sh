#!/bin/bash
# assemble.sh RELEASE FOLDER writes the source of a bridge, 0.5 or 0.6, to an empty folder. It needs the repository's history.
set -euo pipefail
release=$1 into=$(realpath "$2")
cd "$(dirname "$0")/.."

# These are copied from the present tree.
shared=(internal/controller/importer/handover)
case $release in
0.5) commit=c38107fe ;;
0.6)
	commit=9538fb6a
	shared+=(cmd/palisade-handover internal/controller/{closing,replay,consensus/closing.go,consensus/core/replay.go,home/held.go,home/salvage.go})
	shared+=(internal/controller/importer/testdata/folders/0.6.0-halted.zip)
	;;
esac

git archive "$commit" .golangci.yml go.mod go.sum client internal | tar -x -C "$into"
cat "bridge/$release"/patches/*.patch | GIT_CEILING_DIRECTORIES=$(dirname "$into") git -C "$into" apply
cp -r --parents "${shared[@]}" "$into"
cp -r "bridge/$release/_overlay/." "$into"
