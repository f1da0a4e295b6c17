hitless_unit_tests(failover_method hitless_host)

hitless_python_tests(operations)
set_tests_properties(operations PROPERTIES RUN_SERIAL ON LABELS waits)
