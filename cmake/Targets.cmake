# hitless_layer(NAME [DEPENDENCY...]) makes the library hitless_NAME from the folder src/NAME.
#
# The layer's include path holds a link to its own folder and nothing else of src/, so a file can include only
# the layers that its own depends on.
function(hitless_layer name)
  set(folder ${PROJECT_SOURCE_DIR}/src/${name})
  set(include ${PROJECT_BINARY_DIR}/layers/${name})
  file(MAKE_DIRECTORY ${include})
  file(CREATE_LINK ${folder} ${include}/${name} SYMBOLIC)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cc)
  add_library(hitless_${name} STATIC ${sources})
  target_include_directories(hitless_${name} PUBLIC ${include})
  target_link_libraries(hitless_${name} PUBLIC ${ARGN})
  if(HITLESS_WHOLE_PROGRAM AND NOT name STREQUAL cli)
    target_compile_options(hitless_${name} PRIVATE -O3 -flto -ffat-lto-objects
                           # At this level GCC 12 sees overruns in its own strings and vectors that cannot happen.
                           -Wno-array-bounds -Wno-restrict -Wno-stringop-overflow -Wno-stringop-overread)
  endif()
  set_target_properties(hitless_${name} PROPERTIES UNITY_BUILD_MODE GROUP)
  foreach(source ${sources})
    cmake_path(GET source PARENT_PATH parent)
    cmake_path(GET parent FILENAME group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()

# hitless_unit_tests(NAME [DEPENDENCY...]) makes one GoogleTest program, and one test, from the current folder. A
# second test demands that the cases named KnownBug... still fail.
function(hitless_unit_tests name)
  file(GLOB sources CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/*.cc)
  add_executable(${name}_tests ${sources})
  set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_compile_options(${name}_tests PRIVATE -O0 -g1)  # The suite must build on two cores.
  target_link_libraries(${name}_tests PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  add_test(NAME ${name} COMMAND ${name}_tests --gtest_brief=1 --gtest_filter=-*.KnownBug*)
  add_test(NAME known_bugs/${name} COMMAND ${PROJECT_SOURCE_DIR}/tools/expect-failures.sh $<TARGET_FILE:${name}_tests>)
endfunction()

# hitless_python_tests(NAME [LAUNCHER...]) makes one test that runs pytest on the current folder, under LAUNCHER if there
# is one. HITLESS_BIN tells the tests where the programs are.
function(hitless_python_tests name)
  add_test(NAME ${name} COMMAND ${ARGN} ${HITLESS_PYTHON} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES ENVIRONMENT HITLESS_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endfunction()

# hitless_uses_python_library(NAME) lets that test import the client library.
function(hitless_uses_python_library name)
  set_property(TEST ${name} APPEND PROPERTY ENVIRONMENT PYTHONPATH=${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
  if(HITLESS_SANITIZE)
    # Python can load the instrumented library only if the runtime came first. It never frees its own memory.
    execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libasan.so OUTPUT_VARIABLE runtime
                    OUTPUT_STRIP_TRAILING_WHITESPACE)
    set_property(TEST ${name} APPEND PROPERTY ENVIRONMENT "LD_PRELOAD=${runtime} libstdc++.so.6" ASAN_OPTIONS=detect_leaks=0)
  endif()
endfunction()
