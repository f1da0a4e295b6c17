# Each layer may include only those above it.
hitless_layer(base absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector fmt::fmt PkgConfig::isal
              PkgConfig::xxhash)
hitless_layer(flow hitless_base)
hitless_layer(wire hitless_base)
hitless_layer(sctp hitless_flow hitless_wire OpenSSL::Crypto)
# Its folders share their headers, and a message passes through most of them, so they are compiled as one.
set_target_properties(hitless_sctp PROPERTIES UNITY_BUILD_MODE BATCH)
hitless_layer(replication hitless_sctp)
hitless_layer(pair hitless_flow)
hitless_layer(transport hitless_base)
hitless_layer(mailbox hitless_sctp)
hitless_layer(aside hitless_mailbox absl::statusor absl::strings nlohmann_json::nlohmann_json PkgConfig::sqlite)
hitless_layer(spool hitless_mailbox)
hitless_layer(health hitless_pair hitless_mailbox)
hitless_layer(log hitless_replication hitless_pair hitless_transport hitless_spool)
hitless_layer(node hitless_log hitless_health)

hitless_layer(host hitless_node absl::statusor absl::strings nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::httplib
              PkgConfig::toml spdlog::spdlog Threads::Threads)
target_link_libraries(hitless_host PRIVATE PkgConfig::bpf PkgConfig::curl PkgConfig::netlink PkgConfig::sqlite
                      prometheus-cpp::core)
set_source_files_properties(host/version.cc PROPERTIES COMPILE_DEFINITIONS HITLESS_VERSION="${PROJECT_VERSION}")
hitless_embed_bpf(hitless_host host/kernel/fence.bpf.c hitless::host::kernel kFenceProgram)
hitless_embed_bpf(hitless_host host/packets/packet_ring.bpf.c hitless::host kRingProgram)

hitless_layer(cli hitless_host hitless_aside hitless_replay CLI11::CLI11 PkgConfig::pcap)
set_source_files_properties(cli/main.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)  # Tests link the rest.
# Only the program itself knows its commit, so a new one costs one small file and one link.
add_custom_target(hitless_commit BYPRODUCTS commit.cc
                  COMMAND ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR} -P ${PROJECT_SOURCE_DIR}/cmake/Commit.cmake)
add_executable(hitless $<TARGET_OBJECTS:hitless_cli> ${CMAKE_CURRENT_BINARY_DIR}/commit.cc)
target_link_libraries(hitless PRIVATE hitless_cli)
if(HITLESS_WHOLE_PROGRAM)
  target_link_options(hitless PRIVATE -flto=auto -O3 -Wno-stringop-overflow -Wno-stringop-overread)
endif()
if(NOT HITLESS_SANITIZE)
  target_link_libraries(hitless PRIVATE PkgConfig::jemalloc)
endif()
