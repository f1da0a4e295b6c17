# The fuzzers use this too.
add_library(sctp_test_support STATIC support/gateway.cc support/lossy_network.cc support/scripted_peer.cc)
target_include_directories(sctp_test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(sctp_test_support PUBLIC hitless_sctp)

hitless_unit_tests(sctp sctp_test_support)
