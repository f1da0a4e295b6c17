# The library as applications get it, against the real daemon, in a network of its own.
hitless_python_tests(client TIMEOUT 300 LIBRARY LAUNCHER unshare --map-root-user --net --pid --kill-child)

# The shared library hides its insides, so this takes its objects.
add_executable(client_sockets_tests sockets_test.cc $<TARGET_OBJECTS:hitless_client>)
set_target_properties(client_sockets_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_compile_options(client_sockets_tests PRIVATE -O0 -g1)
target_link_libraries(client_sockets_tests PRIVATE GTest::gtest_main hitless_client_sockets Threads::Threads)
add_test(NAME client_sockets COMMAND client_sockets_tests --gtest_brief=1)

# Not a test: see journal/client-library.md.
add_executable(client_measurements measurements.cc)
set_target_properties(client_measurements PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_link_libraries(client_measurements PRIVATE hitless_client fmt::fmt)

foreach(program table_timing relay_load)
  add_executable(${program} ${program}.cc)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_link_libraries(${program} PRIVATE hitless_client fmt::fmt)
endforeach()

# An example and the C header as version 1.0.0 released them. Neither changes.
add_executable(released_count released/count.c)
set_target_properties(released_count PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
target_include_directories(released_count BEFORE PRIVATE released)
target_link_libraries(released_count PRIVATE hitless_client)
