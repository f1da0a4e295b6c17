hitless_unit_tests(proxy hitless_proxy mailbox_test_support)

add_test(NAME proxy_servers
  COMMAND ${HITLESS_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/servers.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(proxy_servers PROPERTIES PROCESSORS 6 LABELS waits TIMEOUT 300
  ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/drill:${PROJECT_SOURCE_DIR}/tests/exec)
