add_executable(pair_speed pair_speed.cc peers.cc ${PROJECT_SOURCE_DIR}/src/host/system/allocator.cc
               ${PROJECT_SOURCE_DIR}/src/host/loop/pool.cc ${PROJECT_SOURCE_DIR}/src/host/system/claim.cc)
target_include_directories(pair_speed PRIVATE ${PROJECT_BINARY_DIR}/layers/host)
set_target_properties(pair_speed PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(pair_speed PRIVATE hitless_node hitless_client_core CLI11::CLI11 Threads::Threads)
# It is linked as the gateway is.
if(HITLESS_WHOLE_PROGRAM)
  target_link_options(pair_speed PRIVATE -flto=auto -O3 -Wno-stringop-overflow -Wno-stringop-overread)
endif()
if(NOT HITLESS_SANITIZE)
  target_link_libraries(pair_speed PRIVATE PkgConfig::jemalloc)
endif()
add_test(NAME pair_speed COMMAND pair_speed --associations 120 --rate 20000 --seconds 0.2 --shards 3)
