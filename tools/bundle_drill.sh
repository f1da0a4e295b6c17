#!/bin/sh
# Usage: tools/bundle_drill.sh BIN DIR [OTHER_BIN]
#
# Copies the drill into DIR, with the programs in BIN and all that they need, for Debian 12 machines that have only
# Python 3.11. DIR/hitless-drill runs it from wherever DIR is put. The `hitless` of OTHER_BIN goes into DIR/other.
set -eu
bin=$1 bundle=$2 other=${3:-}
drill=$(dirname "$0")/../drill

mkdir -p "$bundle/bin" "$bundle/other" "$bundle/lib" "$bundle/python"
for name in hitless hitless-capture hitless-drill-application hitless-judge hitless-lean-peer hitless-peer; do
  strip --strip-debug -o "$bundle/bin/$name" "$bin/$name"
done
[ -z "$other" ] || strip --strip-debug -o "$bundle/other/hitless" "$other/hitless"
cp /usr/bin/etcd /usr/bin/etcdctl /usr/sbin/nft /usr/bin/ip "$bundle/bin"
cp -rL "$drill/hitless_drill" /usr/lib/python3/dist-packages/numpy "$bundle/python"
find "$bundle/python" -name __pycache__ -prune -exec rm -r {} +

# The C library must stay the machine's own, since it belongs with the loader.
find "$bundle/bin" "$bundle/other" "$bundle/python" -type f \( -executable -o -name '*.so' \) -exec ldd {} + 2>&1 |
  awk '$2 == "=>" && $1 !~ /^lib(c|m|pthread|resolv)\.so/ { print $3 }' | sort -u | xargs cp -Lt "$bundle/lib"

cat >"$bundle/hitless-drill" <<'END'
#!/bin/sh
here=$(dirname "$(realpath "$0")")
export PATH="$here/bin:$PATH" LD_LIBRARY_PATH="$here/lib" PYTHONPATH="$here/python"
exec python3 -B -c 'import pathlib, sys
from hitless_drill.main import main
sys.exit(main(pathlib.Path(sys.argv[1]), sys.argv[2:]))' "$here/bin" "$@"
END
chmod +x "$bundle/hitless-drill"
