add_executable(promises-check ../promises/check.cc)
set_target_properties(promises-check PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_compile_options(promises-check PRIVATE -O0 -g1 -Wno-extra)  # The rig builds it with -Wall alone.

hitless_unit_tests(promises_checker)
target_include_directories(promises_checker_tests PRIVATE ../promises ${PROJECT_SOURCE_DIR}/client/include)
target_compile_definitions(promises_checker_tests PRIVATE HAS_TABLE)

hitless_python_tests(promises_checker)
