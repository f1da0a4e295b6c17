add_library(drill_wire STATIC delay_line.cc frame_port.cc lateness.cc withholder.cc)
target_include_directories(drill_wire PUBLIC .)
target_link_libraries(drill_wire PUBLIC PkgConfig::isal)

add_executable(hitless-wire main.cc)
target_link_libraries(hitless-wire PRIVATE drill_wire CLI11::CLI11 Threads::Threads)
set_source_files_properties(main.cc PROPERTIES COMPILE_OPTIONS -O1)
