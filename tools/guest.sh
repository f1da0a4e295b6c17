#!/bin/sh
# Runs one command in a Linux guest that has kernel SCTP (Debian's user-mode-linux), and exits with its status.
#
#   [ip netns exec NAMESPACE] tools/guest.sh DEVICE[,DEVICE...] ADDRESS/PREFIX[,ADDRESS/PREFIX...] COMMAND [ARGUMENT...]
#
# DEVICE is one end of a veth pair, up, with no address and with transmit offloads off at its other end. The addresses
# may be IPv4 or IPv6, and are dealt to the devices in turn. The guest sees the host's files read-only. Standard input
# and output pass through; standard error joins the output. Killing this script ends the guest.
#
#   GUEST_WRITABLE  a folder that the guest may write to
#   GUEST_MEMORY    default 512M, taken only as it is used
#   GUEST_SETUP     shell commands to run in the guest first, such as "echo 100 > /proc/sys/net/sctp/rto_min"
#
# A guest is a few host processes that take turns, so it is fastest under `taskset -c ONE_CORE`.
set -eu

if [ $# -lt 3 ]; then
  sed -n '2,14s/^# \{0,1\}//p' "$0" >&2
  exit 2
fi
devices=$(echo "$1" | tr , ' ')
addresses=$(echo "$2" | tr , ' ')
shift 2

quoted() {
  for word; do printf "'%s' " "$(printf %s "$word" | sed "s/'/'\\\\''/g")"; done
}

scratch=$(mktemp -d -t hitless-guest.XXXXXX)
trap 'rm -rf "$scratch"' EXIT
trap 'kill -KILL "$guest"; exit 143' HUP INT TERM

count=0 cards=
for device in $devices; do
  cards="$cards vec$count:transport=raw,ifname=$device,mac=02$(od -An -N5 -tx1 /dev/urandom | tr ' ' :)"
  count=$((count + 1))
done

cat > "$scratch/job" <<END
set -e
for module in lib/crc-ccitt net/ipv6/ipv6 net/ipv4/udp_tunnel net/ipv6/ip6_udp_tunnel crypto/hmac net/sctp/sctp; do
  busybox insmod /usr/lib/uml/modules/\$(uname -r)/kernel/\$module.ko
done
ip link set lo up
# The driver loses segmentation-offload bursts of SCTP over UDP, and a link-local address would be offered as a path.
for card in $(seq -s ' ' -f vec%g 0 $((count - 1))); do
  ip link set \$card gso_max_size 1500 addrgenmode none
  ip link set \$card up
  echo 0 > /proc/sys/net/ipv6/conf/\$card/accept_dad
done
dealt=0
for address in $addresses; do
  ip address add \$address dev vec\$((dealt % $count))
  dealt=\$((dealt + 1))
done
ulimit -n 1048576
${GUEST_SETUP:-}
cd $(quoted "$PWD")
exec $(quoted "$@")
END

cat > "$scratch/init" <<END
#!/bin/sh
export PATH=/usr/sbin:/usr/bin:/sbin:/bin
# Not mount(8): it is setuid, and in a user namespace its owner is nobody.
busybox mount -t proc proc /proc
busybox mount -t sysfs sysfs /sys
for folder in $(quoted "$scratch" ${GUEST_WRITABLE:+"$GUEST_WRITABLE"}); do
  mkdir -p "\$folder"
  busybox mount -t hostfs -o "\$folder" none "\$folder"
done
busybox stty -echo -onlcr
sh $scratch/job
echo \$? > $scratch/status
busybox stty onlcr  # Returns when the console has drained.
busybox poweroff -f
END
chmod +x "$scratch/init"

cc -O2 -shared -fPIC -o "$scratch/xsave.so" "$(dirname "$0")/guest_xsave.c"

mkfifo "$scratch/input"
exec 3<> "$scratch/input" 4>&1 5<&0
setpriv --pdeathsig KILL /usr/bin/python3 -IS "$(dirname "$0")/guest_input.py" "$scratch/input" <&5 > /dev/null 4>&- &

# The guest's memory is a file in TMPDIR, which must be an executable tmpfs. Its processes get a PID namespace whose
# first process dies with this script, however that ends: the kernel then leaves none of them behind.
TMPDIR=/dev/shm setpriv --pdeathsig KILL unshare --pid --kill-child setsid sh -c '"$@"; :' guest \
  env LD_PRELOAD="$scratch/xsave.so" linux.uml mem="${GUEST_MEMORY:-512M}" loglevel=0 rootfstype=hostfs rootflags=/ ro init="$scratch/init" \
  uml_dir="$scratch" con=null ssl=null con0=fd:3,fd:4 \
  $cards > "$scratch/boot" 2>&1 &
guest=$!
wait "$guest" || true

if [ ! -s "$scratch/status" ]; then
  cat "$scratch/boot" >&2
  exit 125
fi
exit "$(cat "$scratch/status")"
