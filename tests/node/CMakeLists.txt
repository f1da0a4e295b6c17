hitless_unit_tests(node small_pair)
target_include_directories(node_tests PRIVATE ../fuzz)
