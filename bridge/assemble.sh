#!/bin/bash
# Writes the bridge's source to an empty folder: release 0.5.0, with the patches and the overlay. It needs the repository's history.
set -euo pipefail
into=$(realpath "$1")
cd "$(dirname "$0")/.."

git archive c38107fe .golangci.yml go.mod go.sum client internal | tar -x -C "$into"
cat bridge/patches/*.patch | GIT_CEILING_DIRECTORIES=$(dirname "$into") git -C "$into" apply
cp -r bridge/_overlay/. "$into"
cp -r --parents internal/controller/importer/handover "$into"
