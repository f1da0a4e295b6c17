hitless_unit_tests(kernel hitless_host)
set_tests_properties(kernel PROPERTIES PROCESSORS 4)
