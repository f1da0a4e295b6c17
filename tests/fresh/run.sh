#!/bin/sh
# tests/fresh/run.sh FOLDER [STAGE...]; see README.md.
set -eu

here=$(dirname "$(realpath "$0")")
project=$here/../..
folder=$(realpath -m "$1")
shift
[ $# -gt 0 ] || set -- build library documents stp proxy

# Runs a command in a tree. It is pivot_root, because after chroot the kernel refuses the tests their user namespaces.
inside() {
  unshare --mount --pid --fork --kill-child sh -euc '
    mount --bind "$0" "$0" && cd "$0"
    mount -t proc proc proc && mount --rbind /dev dev && mount --rbind /sys sys
    pivot_root . mnt && umount --lazy /mnt && cd /root
    env -i HOME=/root PATH=/usr/sbin:/usr/bin DEBIAN_FRONTEND=noninteractive "$@"' "$@"
}

# Makes a new tree with the given packages, and names it in $tree.
new_tree() {
  tree=$folder/$1
  shift
  if [ ! -d "$folder/base" ]; then
    mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Origin: Debian' 'Codename: bookworm' | head -n 1)
    rm -rf "$folder/unfinished"
    debootstrap --variant=minbase bookworm "$folder/unfinished" "$mirror"
    apt-config dump Acquire::http Acquire::Check-Date Acquire::Check-Valid-Until >"$folder/unfinished/etc/apt/apt.conf"
    mv "$folder/unfinished" "$folder/base"
  fi
  rm -rf "$tree"
  cp -a "$folder/base" "$tree"
  inside "$tree" apt-get -qq update
  inside "$tree" apt-get -qq install --no-install-recommends "$@" >/dev/null
}

build() {
  new_tree builder make git
  git clone --quiet "$project" "$tree/root/hitless"
  inside "$tree" sh hitless/tests/fresh/build.sh
  rm -rf "$folder/packages"
  cp -r "$tree/root/hitless/build/package" "$folder/packages"
}

library() {
  new_tree user cmake g++ make pkg-config
  cp "$folder"/packages/*.deb "$here/library.sh" "$tree/root"
  inside "$tree" sh library.sh
}

# The machines have no way out, so apt's cache is filled with all that the documents install.
new_machine() {
  new_tree machine iproute2 jq openssh-server openssl systemd-sysv
  cp "$folder"/packages/*.deb "$tree/root"
  inside "$tree" sh -euc '
    apt-get -qq install --download-only ./*.deb etcd-client etcd-server libusrsctp-examples osmo-stp
    apt-get -qq install --download-only --no-install-recommends prometheus
    ssh-keygen -q -t ed25519 -N "" -f ~/.ssh/id_ed25519 && cp .ssh/id_ed25519.pub .ssh/authorized_keys
    echo "* $(cat /etc/ssh/ssh_host_ed25519_key.pub)" >.ssh/known_hosts'
}

documents() {
  new_machine
  /usr/bin/python3 -B "$here/follow_documents.py" "$tree"
}

stp() {
  new_machine
  /usr/bin/python3 -B "$here/follow_stp_guide.py" "$tree"
}

proxy() {
  "$project/tools/setup.sh"
  new_machine
  /usr/bin/python3 -B "$here/follow_proxy_guide.py" "$tree"
}

"$project/tools/setup.sh" "$here/packages.txt"
mkdir -p "$folder"
for stage; do
  "$stage"
  echo "Passed: $stage"
done
