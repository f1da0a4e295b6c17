hitless_unit_tests(host hitless_host)

add_test(NAME daemon COMMAND ${HITLESS_PYTHON} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(daemon PROPERTIES ENVIRONMENT HITLESS=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/hitless RUN_SERIAL ON)
