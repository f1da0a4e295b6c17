file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite ${suites})
  cmake_path(GET suite PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

# All that a test with the label `waits` may need: on a small machine, nothing else has been built when it runs.
add_custom_target(programs)
add_dependencies(programs hitless hitless-capture hitless-drill-application hitless-echo hitless-judge hitless-m3ua
                 hitless-exec hitless-lean-peer hitless-peer hitless-rogue hitless-wire)
