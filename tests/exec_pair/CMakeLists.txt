# The promises of `hitless exec`, on a real pair in a network of its own.
hitless_python_tests(exec_pair CORES 2 TIMEOUT 700 LIBRARY
  LAUNCHER unshare --map-root-user --net --pid --kill-child --mount-proc)
