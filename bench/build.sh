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
dependencies=$(unzip -p "$zookeeper_jar" META-INF/MANIFEST.MF | tr -d '\r' | sed -z 's/\n //g' | sed -n 's/^Class-Path: //p')
mkdir -p "$output_directory/zookeeper-jars"
for jar in "$zookeeper_jar" /usr/share/java/slf4j-simple.jar $dependencies; do
	# The manifest also lists optional jars, which only ZooKeeper's shell needs.
	if [ -f "$jar" ]; then
		cp -pL "$jar" "$output_directory/zookeeper-jars/"
	fi
done
