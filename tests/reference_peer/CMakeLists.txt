# Without root, a user namespace gives the tests their networks.
hitless_python_tests(reference_peer TIMEOUT 300
  LAUNCHER sh -c "[ $(id -u) = 0 ] || set -- unshare --map-root-user --net \"$@\" && exec \"$@\"" sh)

# Comparing the whole list catches an added file as well as a changed one.
add_test(NAME reference_peer_is_frozen
  COMMAND sh -c "LC_ALL=C ls -A | grep -vx SHA256SUMS | xargs sha256sum | diff SHA256SUMS -"
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/reference-peer)
