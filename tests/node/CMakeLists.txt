hitless_unit_tests(node small_pair sctp_test_support)
target_include_directories(node_tests PRIVATE ../fuzz)
