#!/bin/sh
# check.sh REVISIONS CRASHES RESETS [RULE]
#
# KNOCKS=1 in the environment adds the knocks of a second machine, LOSSES=1 one-way loss, RENEWALS=1 renewals,
# and NOTICES=1 death notices.
#
# Explores every behaviour of the model within those bounds. It succeeds if none breaks the property; or, with that
# RULE removed, only if some behaviour does. The model is pair.pml, unless MODEL names another.
# RULE may also name a DEFECT_ macro, which breaks a rule that the C++ has no single place to assert.
set -eu

model=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp "$model"/*.pml "$work"
cd "$work"

if [ $# -eq 4 ]; then
  defect="-DWITHOUT_$4 -DDEFECT_$4" optimise=-O0 verdict='assertion violated'
else
  defect='' optimise=-O1 verdict='errors: 0'
fi

spin -a -DREVISIONS="$1" -DCRASHES="$2" -DRESETS="$3" -DKNOCKS="${KNOCKS:-0}" -DRENEWALS="${RENEWALS:-0}" -DNOTICES="${NOTICES:-0}" -DLOSSES="${LOSSES:-0}" ${BOUNDS:-} $defect "${MODEL:-pair}.pml"
cc $optimise -w -DSAFETY -DNOREDUCE -DMEMLIM=16000 -o pan pan.c
./pan -n -b -w23 > report
grep -E 'assertion violated|errors:|states, stored' report
grep -q "$verdict" report
[ -n "$defect" ] || ! grep -q 'Search not completed' report
