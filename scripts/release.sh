#!/usr/bin/env bash
# Builds the release archive of HEAD and its SHA-256 file, and prints the archive's path. The archive
# holds a static binary, the licenses of the code linked into it, and the source tree without the journal.
# One commit and Go version always give the same bytes. GOARCH selects another architecture.
set -euo pipefail

if (($# < 1 || $# > 2)) || [[ ! $1 =~ ^v[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]]; then
  echo "usage: $0 VERSION [OUTPUT_DIRECTORY], with a VERSION such as v0.1.0 or v0.1.0-rc.1" >&2
  exit 2
fi
version=$1
repository=$(cd "$(dirname "$0")/.." && pwd)
output_directory=$(realpath --canonicalize-missing -- "${2:-$repository/dist}")
export CGO_ENABLED=0 GOOS=linux
release_name=lockcell-$version-linux-$(go env GOARCH)

# copy_licenses MODULE SOURCE_DIRECTORY
copy_licenses() {
  mkdir -p "licenses/$1"
  find "$2/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'notice*' -o -iname 'copying*' -o -name PATENTS \) \
    -exec cp --target-directory "licenses/$1" {} +
}

commit_time=$(git -C "$repository" log -1 --format=%ct)
git -C "$repository" diff --quiet HEAD || echo "warning: the archive omits the uncommitted changes" >&2
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
git -C "$repository" archive --prefix "$release_name/" HEAD -- . ':!journal' |
  tar --extract --directory "$work_directory"

cd "$work_directory/$release_name"
# The archive omits the journal, so links to the journal lead to this commit in the public repository.
commit_url=https://$(go list -m)/blob/$(git -C "$repository" rev-parse HEAD)
find . -name '*.md' -exec sed --regexp-extended --in-place "s#\]\((\.\./)*journal([/)])#]($commit_url/journal\2#g" {} +
go build -trimpath -buildvcs=false -ldflags "-X $(go list ./internal/base/version).release=$version" -o bin/lockcell ./cmd/lockcell
copy_licenses go "$(go env GOROOT)"
go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/lockcell | sort -u |
  while read -r module directory; do copy_licenses "$module" "$directory"; done

cd "$work_directory"
archive=$release_name.tar.gz
tar --create --sort=name --owner=0 --group=0 --numeric-owner --mode=u+w,go=rX --mtime="@$commit_time" "$release_name" |
  gzip --no-name >"$archive"
sha256sum "$archive" >"$archive.sha256"
mkdir -p "$output_directory"
mv "$archive" "$archive.sha256" "$output_directory"
echo "$output_directory/$archive"
