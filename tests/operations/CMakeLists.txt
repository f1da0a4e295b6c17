hitless_unit_tests(cover hitless_host)

hitless_python_tests(operations)
set_tests_properties(operations PROPERTIES RUN_SERIAL ON LABELS waits)
