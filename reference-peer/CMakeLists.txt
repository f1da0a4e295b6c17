# Self-contained: it builds alone too, and links nothing of the gateway's.
cmake_minimum_required(VERSION 3.25)
project(hitless_peer LANGUAGES CXX)

find_package(CLI11 REQUIRED)
find_package(Threads REQUIRED)

add_executable(hitless-peer
  address.cc association.cc console.cc endpoint.cc linux_stack.cc main.cc options.cc player.cc recorder.cc schedule.cc
  turn_taking.cc usrsctp_stack.cc)
target_compile_features(hitless-peer PRIVATE cxx_std_20)
target_link_libraries(hitless-peer PRIVATE CLI11::CLI11 Threads::Threads sctp usrsctp ${CMAKE_DL_LIBS})
# No newer compiler's warning may break the build of a folder that cannot change.
target_compile_options(hitless-peer PRIVATE -Wno-error)
set_source_files_properties(options.cc PROPERTIES COMPILE_OPTIONS "-O0;-g0")
