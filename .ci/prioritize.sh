#!/bin/sh
# Runs a test binary for "go test -exec", in the directory of its package. The deterministic packages only compute, so
# they get the processor time that the tests with real processes and timeouts leave idle.
case $PWD in
*/internal/core/* | */internal/testing/sim | */internal/drill/checker) exec nice -n 19 "$@" ;;
*) exec "$@" ;;
esac
