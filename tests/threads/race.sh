#!/bin/sh
# race.sh TOOLS RACED
#
# Runs the programs in RACED, which have ThreadSanitizer in them, and fails if they do or if it reports anything.
set -u

reports=$(mktemp -d /var/tmp/hitless-races.XXXXXX)
trap 'rm -rf "$reports"' EXIT
export TSAN_OPTIONS="log_path=$reports/race second_deadlock_stack=1"
# GCC 12's ThreadSanitizer cannot bear addresses as random as a recent kernel makes them.
run() { setarch --addr-no-randomize "$@"; }

run "$2/threads_tests" --gtest_brief=1 --gtest_filter='-*/0:*/1:*.KnownBug*' &&
  run "$1/hitless-drill" "$(dirname "$0")/every-thread.toml" --bin "$2" --cores 0 --set threads=4 \
    --set always_parallel=true \
    --set failover.suspect_after_ms=200 --set failover.heartbeat_interval_ms=20
status=$?

for report in "$reports"/*; do
  [ -e "$report" ] && cat "$report" && status=1
done
exit $status
