# The scripts for a pair on separate machines. Their programs are compiled without the sanitizers, so they cannot load
# an instrumented library.
if(NOT HITLESS_SANITIZE)
  hitless_python_tests(machines CORES 2 TIMEOUT 400 WAITS
    LAUNCHER unshare --map-root-user --net --pid --kill-child --mount-proc)
endif()
