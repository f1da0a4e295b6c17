# The capture's tests need a network of their own, which a user namespace gives with or without root.
hitless_python_tests(judge unshare --map-root-user --net)
set_tests_properties(judge PROPERTIES TIMEOUT 300)
