# Each layer may include only those above it.
hitless_layer(base absl::flat_hash_map absl::flat_hash_set absl::btree absl::inlined_vector fmt::fmt PkgConfig::isal)
hitless_layer(wire hitless_base)
hitless_layer(sctp hitless_wire OpenSSL::Crypto)

if(TARGET hitless_sctp)  # Until sctp is a layer.
  hitless_layer(mailbox hitless_sctp)
endif()

hitless_layer(host hitless_base absl::statusor absl::strings nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::httplib
              PkgConfig::toml spdlog::spdlog Threads::Threads)
target_include_directories(hitless_host PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})  # Until node is a layer.
target_link_libraries(hitless_host PRIVATE PkgConfig::bpf PkgConfig::curl PkgConfig::netlink PkgConfig::sqlite)
hitless_embed_bpf(hitless_host host/kernel/fence.bpf.c hitless::host::kernel kFenceProgram)

if(NOT TARGET hitless_node)  # Until node is a layer.
  file(GLOB daemon_sources host/daemon/*.cc)
  set_source_files_properties(${daemon_sources} PROPERTIES HEADER_FILE_ONLY ON)
  return()
endif()
target_link_libraries(hitless_host PUBLIC hitless_node)

hitless_layer(cli hitless_host CLI11::CLI11)
target_compile_definitions(hitless_cli PRIVATE HITLESS_VERSION="${PROJECT_VERSION}")
add_executable(hitless $<TARGET_OBJECTS:hitless_cli>)
target_link_libraries(hitless PRIVATE hitless_cli)
