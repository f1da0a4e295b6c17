# The example programs use fixed ports, so the tests get a network of their own.
hitless_python_tests(interop sh -c "[ $(id -u) = 0 ] || set -- --map-root-user \"$@\" && exec unshare --net \"$@\"" sh)
set_tests_properties(interop PROPERTIES PROCESSORS 3 TIMEOUT 180)
