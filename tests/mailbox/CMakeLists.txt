add_library(mailbox_test_support STATIC support/gateway.cc support/replica.cc)
target_include_directories(mailbox_test_support PUBLIC support ../sim)
target_link_libraries(mailbox_test_support PUBLIC hitless_spool)

hitless_unit_tests(mailbox mailbox_test_support hitless_client_core)
