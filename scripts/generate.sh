#!/usr/bin/env bash
# Regenerates wire, logwire and peerwire in internal/protocol from api/*.proto. Requires protoc (Debian: protobuf-compiler).
set -euo pipefail
cd "$(dirname "$0")/.."
module=$(go list -m)
protoc --proto_path=api \
  --plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
  --plugin=protoc-gen-go-vtproto="$(go tool -n protoc-gen-go-vtproto)" \
  --go_out=. --go_opt=module="$module" \
  --go-vtproto_out=. --go-vtproto_opt=module="$module",features=marshal+unmarshal+unmarshal_unsafe+size \
  api/*.proto
# The generated decoders have a local variable named wire, which would shadow the imported package.
sed --in-place --regexp-extended 's/\bwire(\.[A-Z]| ")/clientwire\1/' internal/protocol/{log,peer}wire/*_vtproto.pb.go
