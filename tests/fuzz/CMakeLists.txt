# libFuzzer needs clang and an instrumented build of its own, so the ordinary build makes one in build/fuzz, of the
# fuzz targets and nothing else, and runs each briefly, on inputs that only a change to the code can alter. For a long
# run, on new ones:
#
#   cmake --preset fuzz && cmake --build build/fuzz --target fuzzers
#   build/fuzz/bin/fuzz_association -max_total_time=600

# hitless_fuzzer(NAME RUNS [DEPENDENCY...]) makes fuzz_NAME from NAME_fuzzer.cc. Its test tries RUNS inputs.
function(hitless_fuzzer name runs)
  if(HITLESS_FUZZ)
    add_executable(fuzz_${name} ${name}_fuzzer.cc)
    target_link_libraries(fuzz_${name} PRIVATE ${ARGN})
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers fuzz_${name})
  else()
    # libFuzzer learns from comparisons, those of pointers too.
    add_test(NAME fuzz_${name}
      COMMAND setarch --addr-no-randomize ${fuzz_build}/bin/fuzz_${name} -seed=1 -runs=${runs} -verbosity=0 -print_funcs=0)
    set_tests_properties(fuzz_${name} PROPERTIES FIXTURES_REQUIRED fuzzers)
  endif()
endfunction()

if(HITLESS_FUZZ)
  add_custom_target(fuzzers)
else()
  set(fuzz_build ${PROJECT_SOURCE_DIR}/build/fuzz)
  add_custom_target(build_fuzzers WORKING_DIRECTORY ${PROJECT_SOURCE_DIR} VERBATIM
    COMMAND ${CMAKE_COMMAND} --preset fuzz
    COMMAND sh -c "${CMAKE_COMMAND} --build ${fuzz_build} --target fuzzers -j `nproc`")
  add_test(NAME build_fuzzers COMMAND ${CMAKE_COMMAND} --build ${PROJECT_BINARY_DIR} --target build_fuzzers)
  set_tests_properties(build_fuzzers PROPERTIES FIXTURES_SETUP fuzzers RUN_SERIAL ON)
endif()

hitless_fuzzer(packet 1000000 hitless_sctp)
hitless_fuzzer(association 3000 sctp_test_support)
hitless_fuzzer(application_protocol 3000 mailbox_test_support hitless_client_core)

add_library(small_pair STATIC EXCLUDE_FROM_ALL small_pair.cc ../sim/peer/packet.cc)
target_include_directories(small_pair PUBLIC ../sim)
target_link_libraries(small_pair PUBLIC hitless_node)
foreach(decoder link heartbeat wal)
  hitless_fuzzer(${decoder} 500 small_pair)
endforeach()
