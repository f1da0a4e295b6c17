hitless_unit_tests(cli hitless_cli)
