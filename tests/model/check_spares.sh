#!/bin/sh
# check_spares.sh REVISIONS SPARES [RULE]: as check.sh, for spares.pml.
export MODEL=spares BOUNDS="-DSPARES=$2"
exec "$(dirname "$0")/check.sh" "$1" 0 0 ${3:+"$3"}
