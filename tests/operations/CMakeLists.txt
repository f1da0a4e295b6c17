hitless_unit_tests(failover_method hitless_host)

hitless_python_tests(operations CORES 2 TIMEOUT 400 WAITS)

add_executable(relay_load relay_load.cc)
set_target_properties(relay_load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(relay_load PRIVATE hitless_client fmt::fmt)
