hitless_unit_tests(replay hitless_replay)

hitless_python_tests(exec_sockets unshare --map-root-user --net --pid --kill-child --mount-proc)
set_tests_properties(exec_sockets PROPERTIES RUN_SERIAL ON LABELS waits TIMEOUT 400)

add_test(NAME exec_relays
  COMMAND ${HITLESS_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/relays.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(exec_relays PROPERTIES ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/drill RUN_SERIAL ON
  LABELS waits TIMEOUT 300)
