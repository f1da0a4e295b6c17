# The promises of `hitless exec`, on a real pair in a network of its own.
hitless_python_tests(exec_pair unshare --map-root-user --net --pid --kill-child --mount-proc)
hitless_uses_python_library(exec_pair)
set_tests_properties(exec_pair PROPERTIES PROCESSORS 3 TIMEOUT 700)
