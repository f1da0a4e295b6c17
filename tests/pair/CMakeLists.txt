hitless_unit_tests(pair hitless_pair PARTS 2 ALSO_IN_MEMORY)
