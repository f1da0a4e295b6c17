#!/bin/sh
# Records one of the real runs in which the judge's tests plant their defects. Needed only when a format changes.
#
#   record.sh plain --baseline
#   record.sh twins
set -eu
here=$(cd "$(dirname "$0")" && pwd)
name=$1
shift
run=$(mktemp -d)
trap 'rm -rf "$run"' EXIT
"$here/../../../build/bin/hitless-drill" "$here/$name.toml" --keep "$run" "$@"
cd "$run"
find . -name manifest.json -o -name capture.bin -o -name '*.record' | sort | tar -cJf "$here/$name.tar.xz" -T -
