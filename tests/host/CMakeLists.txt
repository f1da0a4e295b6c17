hitless_unit_tests(host hitless_host)
