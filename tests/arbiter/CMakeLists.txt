hitless_unit_tests(arbiter hitless_host)
set_tests_properties(arbiter PROPERTIES PROCESSORS 3)
