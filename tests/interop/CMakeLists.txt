# The example programs use fixed ports, so the tests get a network of their own.
add_test(NAME interop
  COMMAND sh -c "[ $(id -u) = 0 ] || set -- --map-root-user \"$@\"; exec unshare --net \"$@\"" sh
          ${HITLESS_PYTHON} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(interop PROPERTIES ENVIRONMENT HITLESS_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY} PROCESSORS 3 TIMEOUT 180)
