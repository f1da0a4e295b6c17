# Like the judge, it sees the reference peer's formats, and nothing of src/.
add_executable(hitless-lean-peer association.cc main.cc player.cc port.cc)
target_include_directories(hitless-lean-peer PRIVATE ${PROJECT_SOURCE_DIR}/reference-peer)
target_link_libraries(hitless-lean-peer PRIVATE PkgConfig::isal CLI11::CLI11)
set_source_files_properties(main.cc PROPERTIES COMPILE_OPTIONS -O0)
