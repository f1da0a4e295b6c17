# The fuzzers use this too.
add_library(sctp_test_support STATIC support/gateway.cc support/lossy_network.cc support/scripted_peer.cc)
target_include_directories(sctp_test_support PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(sctp_test_support PUBLIC hitless_sctp)

hitless_unit_tests(sctp sctp_test_support)

add_executable(hostile_peers hostile/hostile_peer.cc hostile/main.cc)
set_target_properties(hostile_peers PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_include_directories(hostile_peers PRIVATE ../sim)
target_link_libraries(hostile_peers PRIVATE sctp_test_support)
add_test(NAME sctp.hostile_peers COMMAND hostile_peers 1 2000)

# Both again with forked shards. Three cases expect one order among all associations, work to be charged at once, or a
# message to be read before its own SACK is made.
add_test(NAME sctp.sharded COMMAND sctp_tests --gtest_brief=1
         --gtest_filter=-*.KnownBug*:*.SweepIsPacedAndBeginsWithTheBusy:*.PacketBuysOneWalk*:*.ClosesForASlowReader*/Undisturbed)
add_test(NAME sctp.sharded_hostile_peers COMMAND hostile_peers 1 1000)
set_tests_properties(sctp.sharded sctp.sharded_hostile_peers PROPERTIES ENVIRONMENT HITLESS_TEST_SHARDS=3)

add_executable(engine_speed speed/engine_speed.cc)
set_target_properties(engine_speed PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(engine_speed PRIVATE hitless_sctp)
add_test(NAME sctp.layers COMMAND ${HITLESS_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/layers.py)
add_subdirectory(usrsctp)
