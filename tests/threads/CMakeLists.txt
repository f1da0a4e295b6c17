# The gateway under ThreadSanitizer, in a drill, and the tests of the threads that only a heavy load brings out.
#
# To be built on two cores in time, it is not optimised, and only what runs on several threads is compiled again. The
# rest is the loop's alone, and comes from the ordinary libraries. Whatever drops a reference that another thread shares
# must be compiled again too, or the order that its count gives would go unseen.

if(HITLESS_SANITIZE)  # The sanitizers do not mix.
  return()
endif()

set(source ${PROJECT_SOURCE_DIR}/src)
file(GLOB_RECURSE shared CONFIGURE_DEPENDS ${source}/base/*.cc ${source}/transport/*.cc ${source}/spool/*.cc
     ${source}/host/*.cc ${source}/sctp/*.cc ${source}/mailbox/*.cc ${source}/node/*.cc
     ${source}/replication/*.cc ${source}/log/*.cc)
list(FILTER shared EXCLUDE REGEX "/host/(config/|spare/|version\\.cc)")
add_library(raced OBJECT ${shared})
target_link_libraries(raced PUBLIC hitless_host PRIVATE $<TARGET_PROPERTY:hitless_host,LINK_LIBRARIES>)
target_compile_options(raced PUBLIC -O0 -g1 -fsanitize=thread)
target_link_options(raced PUBLIC -fsanitize=thread)
set_target_properties(raced PROPERTIES UNITY_BUILD_MODE GROUP)
foreach(file ${shared})
  cmake_path(GET file PARENT_PATH parent)
  cmake_path(GET parent FILENAME group)
  set_source_files_properties(${file} PROPERTIES UNITY_GROUP ${group})
endforeach()

set(folder ${PROJECT_BINARY_DIR}/test-bin/threads)
# The linker keeps the first copy of an inline function. An ordinary shared_ptr's atomics would go unseen.
add_executable(raced_hitless $<TARGET_OBJECTS:raced> $<TARGET_OBJECTS:hitless_cli>)
target_link_libraries(raced_hitless PRIVATE raced hitless_cli)
set_target_properties(raced_hitless PROPERTIES OUTPUT_NAME hitless RUNTIME_OUTPUT_DIRECTORY ${folder})

add_executable(threads_tests ../host/packet_sender_test.cc ../host/peer_network_test.cc ../host/loan_test.cc
               ../host/pool_test.cc)
target_link_libraries(threads_tests PRIVATE raced GTest::gtest_main)
set_target_properties(threads_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${folder})
add_dependencies(threads_tests raced_hitless hitless-capture hitless-drill-application hitless-judge hitless-peer)

add_test(NAME threads COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/race.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} ${folder})
set_tests_properties(threads PROPERTIES PROCESSORS 8 TIMEOUT 180)
