#!/bin/sh
# Builds everything that the benchmarks need into one relocatable directory.
# Usage: bench/build.sh [OUTPUT_DIRECTORY]    (default: bin/ in the repository)
set -eu

repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$repository/bin}"
output_directory=$(cd "${1:-$repository/bin}" && pwd)

go build -C "$repository" -o "$output_directory/lockcell" ./cmd/lockcell
go build -C "$repository/bench" -o "$output_directory/lockcell-bench" ./cmd/lockcell-bench

zookeeper_jar=/usr/share/java/zookeeper.jar
if [ ! -f "$zookeeper_jar" ]; then
	echo "ZooKeeper is left out: install the Debian package libzookeeper-java to include it" >&2
	exit 0
fi
# The manifest lists the dependencies by absolute path, in lines that are folded with a leading space.
dependencies=$(unzip -p "$zookeeper_jar" META-INF/MANIFEST.MF | sed -z 's/\r\n //g' | tr -d '\r' | sed -n 's/^Class-Path: //p')
mkdir -p "$output_directory/zookeeper-jars"
# shellcheck disable=SC2086 # dependencies is a list of paths.
cp -pL "$zookeeper_jar" /usr/share/java/slf4j-simple.jar $dependencies "$output_directory/zookeeper-jars/"
