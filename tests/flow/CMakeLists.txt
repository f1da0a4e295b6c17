hitless_unit_tests(flow hitless_flow)
