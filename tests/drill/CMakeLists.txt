hitless_unit_tests(drill_wire drill_wire)

add_test(NAME drill COMMAND ${HITLESS_PYTHON} -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(drill PROPERTIES
  ENVIRONMENT "PYTHONPATH=${PROJECT_SOURCE_DIR}/drill;HITLESS_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}"
  PROCESSORS 2 LABELS waits)
