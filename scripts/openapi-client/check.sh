#!/bin/bash
# Starts a cluster, validates its OpenAPI document, generates a client from it with oapi-codegen, and runs main.go with that.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null && wait; rm -rf "$work"' EXIT

go -C "$here/../.." build -o "$work/palisade" ./cmd/palisade
cd "$work"
export PALISADE_CONFIG=$work/cluster/operator.json
./palisade up --dir cluster >up.log &
until [ -s up.log ]; do
	kill -0 $!
	sleep 0.2
done
./palisade api GET /openapi.json >openapi.json

go run github.com/getkin/kin-openapi/cmd/validate@v0.153.0 -- openapi.json
echo "ok: the document is valid"

mkdir client
cd client
go mod init generated 2>/dev/null
go run github.com/oapi-codegen/oapi-codegen/v2/cmd/oapi-codegen@v2.9.0 -generate types,client -package main -o generated.go ../openapi.json
cp "$here/main.go" .
go get github.com/oapi-codegen/runtime@v1.9.1
go run -mod=mod main.go generated.go
