hitless_unit_tests(replay hitless_replay)

hitless_python_tests(exec_sockets CORES 3 TIMEOUT 400 WAITS
  LAUNCHER unshare --map-root-user --net --pid --kill-child --mount-proc)

add_test(NAME exec_relays
  COMMAND ${HITLESS_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/relays.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(exec_relays PROPERTIES ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/drill PROCESSORS 6
  LABELS waits TIMEOUT 300)
