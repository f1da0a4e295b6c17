add_executable(load-fence load_fence.cc)
set_target_properties(load-fence PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(load-fence PRIVATE hitless_host)

hitless_python_tests(packaging)
