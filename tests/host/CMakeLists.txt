hitless_unit_tests(host hitless_host)

hitless_python_tests(daemon)
set_tests_properties(daemon PROPERTIES RUN_SERIAL ON)
