hitless_unit_tests(node small_pair sctp_test_support PARTS 8 ALSO_IN_MEMORY)
target_include_directories(node_tests PRIVATE ../fuzz)
