# Without root, a user namespace gives the tests their networks.
add_test(NAME reference_peer
  COMMAND sh -c "[ $(id -u) = 0 ] || set -- unshare --map-root-user --net \"$@\"; exec \"$@\"" sh
          ${HITLESS_PYTHON} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(reference_peer PROPERTIES ENVIRONMENT HITLESS_PEER=$<TARGET_FILE:hitless-peer> TIMEOUT 300
  COST 50)  # The longest of its kind, so it starts first.

# Comparing the whole list catches an added file as well as a changed one.
add_test(NAME reference_peer_is_frozen
  COMMAND sh -c "LC_ALL=C ls -A | grep -vx SHA256SUMS | xargs sha256sum | diff SHA256SUMS -"
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/reference-peer)
