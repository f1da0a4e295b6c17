hitless_unit_tests(kernel hitless_host)
set_tests_properties(kernel PROPERTIES RUN_SERIAL ON)
