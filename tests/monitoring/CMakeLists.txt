hitless_python_tests(monitoring unshare --map-root-user --net)
set_tests_properties(monitoring PROPERTIES TIMEOUT 300)
