cmake_minimum_required(VERSION 3.25)
project(hitless VERSION 3.1.0 LANGUAGES C CXX)

include(cmake/Toolchain.cmake)
include(cmake/Bpf.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

add_subdirectory(src)
add_subdirectory(client)
add_subdirectory(exec)
add_subdirectory(proxy)
add_subdirectory(examples)
include(cmake/Install.cmake)

if(HITLESS_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  add_subdirectory(reference-peer)
  # Its two stacks' headers define the same types.
  set_source_files_properties(reference-peer/linux_stack.cc DIRECTORY reference-peer
                              PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  # It also runs in guests, which have no room for AddressSanitizer's shadow memory.
  target_compile_options(hitless-peer PRIVATE -fno-sanitize=all)
  target_link_options(hitless-peer PRIVATE -fno-sanitize=all)
  add_subdirectory(drill)
  add_subdirectory(tests)
endif()
