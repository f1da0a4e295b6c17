add_test(NAME monitoring
  COMMAND unshare --map-root-user --net ${HITLESS_PYTHON} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(monitoring PROPERTIES ENVIRONMENT HITLESS_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY} TIMEOUT 300)
