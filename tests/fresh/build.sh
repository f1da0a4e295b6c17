#!/bin/sh
# Runs in a tree that has only make, git and the clone.
set -eux

cd hitless
make demo
make test
make package

[ -z "$(git status --porcelain)" ]
[ ! -e /usr/sbin/policy-rc.d ]
if grep -lx -e etcd -e prometheus /proc/[0-9]*/comm; then exit 1; fi
if find /etc/rc?.d/ /etc/systemd/system/ | grep -E '/(S..|.*wants/)(etcd|prometheus)'; then exit 1; fi
