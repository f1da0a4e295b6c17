# The example programs use fixed ports, so the tests get a network of their own.
hitless_python_tests(interop CORES 3 TIMEOUT 180
  LAUNCHER sh -c "[ $(id -u) = 0 ] || set -- --map-root-user \"$@\" && exec unshare --net \"$@\"" sh)
