#!/bin/sh
# Makes BUILD/image/hitless.tar, an OCI archive of the gateway, and BUILD/image/hitless-exec, a folder for /opt.
#
#   packaging/image.sh BUILD
set -eu

build=$(realpath "$1")
out=$build/image
rm -rf "$out"
libraries_of() { ldd "$@" | grep '^\s' | grep -o '/[^ ]*' | sort -u; }

root=$out/root
install -D -s -t "$root/usr/bin" "$build/bin/hitless"
install -d "$root/etc/hitless" "$root/run/hitless" "$root/var/lib/hitless" "$root/tmp"
libraries_of "$build/bin/hitless" | xargs cp --parents --dereference --target-directory "$root" /etc/protocols
umoci init --layout "$out/layout"
image=$out/layout:hitless
umoci new --image "$image"
umoci insert --rootless --image "$image" "$root" /
umoci config --image "$image" --config.entrypoint /usr/bin/hitless --config.cmd run
tar -C "$out/layout" -cf "$out/hitless.tar" .
rm -rf "$root" "$out/layout"

# The two programs bring their own loader and libraries. Only what is preloaded has to use the image's libc.
folder=$out/hitless-exec
install -D -s -t "$folder/bin" "$build/bin/hitless-exec"
install -D -s -t "$folder/lib" "$build/lib/hitless-go-agent"
install -s "$build/lib/libhitless_portable_preload.so" "$folder/lib/libhitless-preload.so"
libraries_of "$build/bin/hitless-exec" "$build/lib/hitless-go-agent" | xargs cp --dereference --target-directory "$folder/lib"
for program in "$folder/bin/hitless-exec" "$folder/lib/hitless-go-agent"; do
  patchelf --set-interpreter "/opt/hitless-exec/lib/$(basename "$(patchelf --print-interpreter "$program")")" "$program"
  patchelf --force-rpath --set-rpath /opt/hitless-exec/lib "$program"
done
du -sh "$out/hitless.tar" "$folder"
