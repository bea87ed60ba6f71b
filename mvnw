#!/usr/bin/env bash
# Runs a pinned Maven, which it downloads into ~/.m2/wrapper the first time.
#
#   MVNW_REPOURL  a mirror to use instead of Maven Central
set -euo pipefail

VERSION=3.9.11
SHA256=4b7195b6a4f5c81af4c0212677a32ee8143643401bc6e1e8412e6b06ea82beac

fail() {
  echo "mvnw: $*" >&2
  exit 1
}

download() {
  if command -v curl >/dev/null; then curl -fsSL "$1"; else wget -qO- "$1"; fi
}

sha256() {
  if command -v sha256sum >/dev/null; then sha256sum; else shasum -a 256; fi
}

name=apache-maven-$VERSION
folder=$HOME/.m2/wrapper

if [[ ! -x $folder/$name/bin/mvn ]]; then
  url=${MVNW_REPOURL:-https://repo.maven.apache.org/maven2}
  url=${url%/}/org/apache/maven/apache-maven/$VERSION/$name-bin.tar.gz
  echo "Downloading Maven $VERSION ..." >&2
  mkdir -p "$folder"
  scratch=$(mktemp -d "$folder/download.XXXXXX")
  trap 'rm -rf "$scratch"' EXIT
  download "$url" >"$scratch/archive" || fail "could not download $url with curl or wget."
  [[ $(sha256 <"$scratch/archive") == "$SHA256 "* ]] || fail "$url has the wrong checksum."
  tar -xzf "$scratch/archive" -C "$scratch"
  # The rename fails if another process has installed it meanwhile.
  mv "$scratch/$name" "$folder" 2>/dev/null || [[ -x $folder/$name/bin/mvn ]] ||
    fail "could not install Maven. Delete $folder/$name and try again."
  rm -rf "$scratch"
fi

exec "$folder/$name/bin/mvn" "$@"
