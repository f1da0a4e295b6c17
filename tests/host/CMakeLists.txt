hitless_unit_tests(host hitless_host)

hitless_python_tests(daemon CORES 3)
