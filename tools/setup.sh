#!/bin/sh
# Installs the Debian packages of each LIST (by default tools/packages.txt) that this machine lacks.
#
#   tools/setup.sh [LIST...]
set -eu

[ $# -gt 0 ] || set -- "$(dirname "$0")/packages.txt"
missing=
for package in $(sed 's/#.*//' "$@"); do
  [ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null)" = installed ] || missing="$missing $package"
done
[ -n "$missing" ] || exit 0
[ "$(id -u)" = 0 ] || exec sudo "$0" "$@"

# The tests start servers of their own. Those that the packages bring must not run, now or after a reboot.
policy=/usr/sbin/policy-rc.d
if [ ! -e $policy ]; then
  trap 'rm -f $policy' EXIT
  trap 'exit 1' HUP INT TERM
  printf '#!/bin/sh\nexit 101\n' >$policy
  chmod +x $policy
fi

echo "Installing:$missing"
apt="env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=600"
$apt update
# shellcheck disable=SC2086
$apt install -y --no-install-recommends $missing

for package in $missing; do
  case $package in
    etcd-server) update-rc.d etcd disable ;;
    prometheus) update-rc.d prometheus disable ;;
  esac
done
