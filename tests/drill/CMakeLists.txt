hitless_unit_tests(drill_wire drill_wire)

hitless_python_tests(drill CORES 2 WAITS DRILL)
