add_executable(pair_overload pair_overload.cc ${PROJECT_SOURCE_DIR}/drill/lean/association.cc
               ${PROJECT_SOURCE_DIR}/drill/lean/port.cc)
target_include_directories(pair_overload PRIVATE ${PROJECT_SOURCE_DIR}/drill ${PROJECT_SOURCE_DIR}/reference-peer)
set_target_properties(pair_overload PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(pair_overload PRIVATE hitless_node hitless_client_core CLI11::CLI11 PkgConfig::isal PkgConfig::jemalloc)
target_link_options(pair_overload PRIVATE LINKER:--wrap=sendmmsg LINKER:--wrap=bind)
