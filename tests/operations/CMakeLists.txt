hitless_unit_tests(failover_method hitless_host)

hitless_python_tests(operations CORES 2 TIMEOUT 400 WAITS DRILL)
