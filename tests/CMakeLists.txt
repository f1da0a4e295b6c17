file(GLOB suites CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(suite ${suites})
  cmake_path(GET suite PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

get_property(unit_tests GLOBAL PROPERTY HITLESS_UNIT_TESTS)
add_test(NAME known_bugs COMMAND ${PROJECT_SOURCE_DIR}/tools/expect_failures.py ${unit_tests})
set_tests_properties(known_bugs PROPERTIES PROCESSORS 2)

# All that a test with the label `waits` may need: on a small machine, nothing else has been built when it runs.
add_custom_target(programs)
add_dependencies(programs hitless hitless-relay relay_load
                 hitless-capture hitless-drill-application hitless-echo hitless-judge hitless-m3ua
                 hitless-exec hitless-lean-peer hitless-peer hitless-plain-relay hitless-rogue hitless-socket-peer
                 hitless-wire)

# The preset of `make check` compiles fewer files as one, and so shows the includes that a file lacks. It is a whole
# second build, for which a small machine has no time.
if(cores GREATER_EQUAL 8)
  add_test(NAME build_check COMMAND sh -c "cmake --preset check && cmake --build build/check"
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(build_check PROPERTIES PROCESSORS 16 COST 2000)
endif()
