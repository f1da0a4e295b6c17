hitless_unit_tests(drill_wire drill_wire)

hitless_python_tests(drill)
set_tests_properties(drill PROPERTIES PROCESSORS 2 LABELS waits)
set_property(TEST drill APPEND PROPERTY ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/drill)
