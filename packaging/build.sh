#!/bin/sh
# Builds the Debian packages from the files that git knows, into FOLDER, and has lintian read them.
#
#   packaging/build.sh FOLDER
set -eu

folder=$(realpath -m "$1")
cd "$(dirname "$0")/.."
rm -rf "$folder/source" "$folder"/*.deb "$folder"/*.changes "$folder"/*.buildinfo
mkdir -p "$folder/source"
git ls-files -z | xargs -0 cp --parents --no-dereference --target-directory "$folder/source"
git describe --always --dirty --abbrev=8 --exclude='*' >"$folder/source/cmake/commit.txt"

cd "$folder/source"
cp -r packaging/debian .
dpkg-buildpackage --build=binary --no-sign
cd ..
rm -rf source
lintian --allow-root --fail-on error,warning ./*.changes
ls "$folder"/*.deb
