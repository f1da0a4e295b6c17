hitless_unit_tests(wire hitless_wire)
