#!/usr/bin/env bash
# Builds the client from Debian's packages, unless it is up to date, and prints its class path.
set -euo pipefail
cd "$(dirname "$0")"

readonly stamp=target/build.stamp
mkdir -p target
exec {lock_descriptor}>target/build.lock
flock "$lock_descriptor" # Several workers may start at once.
if [[ ! -e $stamp || -n $(find pom.xml src -newer "$stamp" -print -quit) ]]; then
  mvn --batch-mode --quiet --settings debian-settings.xml -DskipTests package >&2
  touch "$stamp"
fi
class_path=(target/lockcell-client-*.jar)
class_path=("$PWD/${class_path[0]}" /usr/share/java/{gson,jctools-core}.jar
  /usr/share/java/netty-{buffer,codec,codec-http,codec-http2,common,handler,resolver,transport}.jar)
(IFS=: && echo "${class_path[*]}")
