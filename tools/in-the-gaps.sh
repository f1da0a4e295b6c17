#!/bin/sh
# in-the-gaps.sh FILLER COMMAND...
#
# Runs COMMAND, and meanwhile the shell command FILLER on whatever processor time is left over. Waits for both, and exits
# as COMMAND does. FILLER's output and status are dropped, so it must be work that is asked for again afterwards.
set -u

filler=$1
shift

# A kernel with autogroups shares the processors among sessions before it looks at any process's priority.
setsid chrt --idle 0 sh -c "echo 19 >/proc/self/autogroup; $filler" >/dev/null 2>&1 &
trap 'kill -TERM -$!' INT TERM

"$@"
status=$?
wait
exit $status
