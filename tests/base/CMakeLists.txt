hitless_unit_tests(base hitless_base)
