add_executable(hitless-rogue cable.cc caller.cc main.cc misdeeds.cc)
target_link_libraries(hitless-rogue PRIVATE hitless_wire CLI11::CLI11)
set_source_files_properties(main.cc PROPERTIES COMPILE_OPTIONS -O1)
