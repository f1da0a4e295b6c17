# The judge sees the drill's and the reference peer's formats, and nothing of src/.
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
include_directories(${PROJECT_SOURCE_DIR}/drill ${PROJECT_SOURCE_DIR}/reference-peer)

add_executable(hitless-capture capture/digester.cc capture/main.cc capture/ring.cc capture/rings.cc
                               capture/vantage.cc)
target_link_libraries(hitless-capture PRIVATE hitless_wire absl::flat_hash_map CLI11::CLI11 PkgConfig::pcap PkgConfig::xxhash)

foreach(file page.html style.css plot.js report.js)
  cmake_path(GET file STEM name)
  file(READ report/page/${file} ${name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS report/page/${file})
endforeach()
configure_file(report/page.h.in page.h @ONLY)

file(GLOB sources CONFIGURE_DEPENDS evidence/*.cc messages/*.cc wire/*.cc verdict/*.cc report/*.cc)
add_executable(hitless-judge main.cc ${sources})
target_include_directories(hitless-judge PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(hitless-judge PRIVATE absl::flat_hash_map absl::strings CLI11::CLI11 fmt::fmt
                                            nlohmann_json::nlohmann_json Threads::Threads)

# These read options and write reports once a run, and take long to optimise.
set_source_files_properties(capture/main.cc main.cc evidence/run.cc report/report.cc PROPERTIES COMPILE_OPTIONS -O0)
