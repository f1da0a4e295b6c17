add_test(NAME lint COMMAND ${PROJECT_SOURCE_DIR}/tools/lint_new.py --build ${PROJECT_BINARY_DIR})
set_tests_properties(lint PROPERTIES PROCESSORS 8 COST 1000)
