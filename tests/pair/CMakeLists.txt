hitless_unit_tests(pair hitless_pair)
