#!/bin/sh
# Runs each test of a GoogleTest PROGRAM whose name begins with KnownBug, and fails if one passes. Each has a process
# of its own, because a bug may show as a crash.
#
#   tools/expect-failures.sh PROGRAM
set -eu

listing=$("$1" --gtest_list_tests --gtest_filter='*.KnownBug*')
status=0
for test in $(echo "$listing" | awk '/^[^ ]/ { suite = $1 } /^  / { print suite $1 }'); do
  if "$1" --gtest_filter="$test" >/dev/null 2>&1; then
    echo "$test passes: rename it, and take its bug out of the known issues"
    status=1
  else
    echo "$test fails, as expected"
  fi
done
exit $status
