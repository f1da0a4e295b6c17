hitless_unit_tests(host hitless_host small_pair)
target_include_directories(host_tests PRIVATE ../fuzz)

hitless_python_tests(daemon CORES 3)
