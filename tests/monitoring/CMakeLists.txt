hitless_python_tests(monitoring TIMEOUT 300 LAUNCHER unshare --map-root-user --net)
