# The capture's tests need a network of their own, which a user namespace gives with or without root.
hitless_python_tests(judge TIMEOUT 300 LAUNCHER unshare --map-root-user --net)
