add_test(NAME packaging COMMAND ${HITLESS_PYTHON} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(packaging PROPERTIES ENVIRONMENT HITLESS=$<TARGET_FILE:hitless>)
