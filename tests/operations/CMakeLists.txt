hitless_unit_tests(cover hitless_host)

add_test(NAME operations COMMAND ${HITLESS_PYTHON} -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(operations PROPERTIES ENVIRONMENT "HITLESS_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}" RUN_SERIAL ON
  LABELS waits)
