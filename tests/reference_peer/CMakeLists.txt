# Without root, a user namespace gives the tests their networks.
hitless_python_tests(reference_peer sh -c "[ $(id -u) = 0 ] || set -- unshare --map-root-user --net \"$@\" && exec \"$@\"" sh)
set_tests_properties(reference_peer PROPERTIES TIMEOUT 300 COST 50)  # The longest of its kind, so it starts first.

# Comparing the whole list catches an added file as well as a changed one.
add_test(NAME reference_peer_is_frozen
  COMMAND sh -c "LC_ALL=C ls -A | grep -vx SHA256SUMS | xargs sha256sum | diff SHA256SUMS -"
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/reference-peer)
