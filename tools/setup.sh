#!/bin/sh
# Installs the Debian packages of tools/packages.txt that this machine lacks.
set -eu

missing=
for package in $(sed 's/#.*//' "$(dirname "$0")/packages.txt"); do
  [ "$(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null)" = installed ] || missing="$missing $package"
done
[ -n "$missing" ] || exit 0

echo "Installing:$missing"
[ "$(id -u)" = 0 ] && as_root= || as_root=sudo
apt="$as_root env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=600"
$apt update
# shellcheck disable=SC2086
$apt install -y --no-install-recommends $missing
