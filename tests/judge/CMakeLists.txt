# The capture's tests need a network of their own, which a user namespace gives with or without root.
add_test(NAME judge
  COMMAND unshare --map-root-user --net ${HITLESS_PYTHON} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(judge PROPERTIES ENVIRONMENT HITLESS_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY} TIMEOUT 300)
