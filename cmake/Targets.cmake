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
    if(CMAKE_UNITY_BUILD_BATCH_SIZE)
      list(FIND sources ${source} index)
      math(EXPR batch "${index} / ${CMAKE_UNITY_BUILD_BATCH_SIZE}")
      string(APPEND group _${batch})
    endif()
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()

# hitless_unit_tests(NAME [DEPENDENCY...] [PARTS n] [ALSO_IN_MEMORY]) makes one GoogleTest program, and one test, from the current folder.
# With PARTS its cases are divided among the tests NAME/1 to NAME/n. Those named KnownBug... are left to known_bugs.
# With ALSO_IN_MEMORY each part runs again as NAME_in_memory/n, where its fixtures default to memory alone.
function(hitless_unit_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 suite ALSO_IN_MEMORY PARTS "")
  file(GLOB sources CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/*.cc)
  add_executable(${name}_tests ${sources})
  set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_compile_options(${name}_tests PRIVATE -O0 -g1)  # The suite must build on two cores.
  target_link_libraries(${name}_tests PRIVATE GTest::gmock GTest::gtest_main ${suite_UNPARSED_ARGUMENTS})
  set(command ${name}_tests --gtest_brief=1 --gtest_filter=-*.KnownBug*)
  if(suite_PARTS)
    foreach(part RANGE 1 ${suite_PARTS})
      math(EXPR index "${part} - 1")
      add_test(NAME ${name}/${part} COMMAND ${command})
      set(shard GTEST_TOTAL_SHARDS=${suite_PARTS} GTEST_SHARD_INDEX=${index})
      set_property(TEST ${name}/${part} PROPERTY ENVIRONMENT ${shard})
      if(suite_ALSO_IN_MEMORY)
        add_test(NAME ${name}_in_memory/${part} COMMAND ${command})
        set_property(TEST ${name}_in_memory/${part} PROPERTY ENVIRONMENT ${shard} HITLESS_TEST_IN_MEMORY=1)
      endif()
    endforeach()
  else()
    add_test(NAME ${name} COMMAND ${command})
  endif()
  set_property(GLOBAL APPEND PROPERTY HITLESS_UNIT_TESTS $<TARGET_FILE:${name}_tests>)
endfunction()

# hitless_python_tests(NAME [CORES n] [TIMEOUT seconds] [WAITS] [LIBRARY] [DRILL] [LAUNCHER word...]) makes a test
# NAME/TOPIC of each test_TOPIC.py in the current folder. They run side by side, each under a LAUNCHER of its own.
#
# Each keeps up to CORES busy. WAITS gives it the label `waits`. LIBRARY and DRILL let it import the client library and
# the drill's modules. HITLESS_BIN tells it where the programs are.
function(hitless_python_tests name)
  cmake_parse_arguments(PARSE_ARGV 1 suite "WAITS;LIBRARY;DRILL" "CORES;TIMEOUT" "LAUNCHER")
  set(environment HITLESS_BIN=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  if(suite_DRILL)
    list(APPEND modules ${PROJECT_SOURCE_DIR}/drill)
  endif()
  if(suite_LIBRARY)
    list(APPEND modules ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
  endif()
  if(modules)
    list(JOIN modules : modules)
    list(APPEND environment PYTHONPATH=${modules})
  endif()
  if(suite_LIBRARY AND HITLESS_SANITIZE)
    # Python can load the instrumented library only if the runtime came first. It never frees its own memory.
    execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libasan.so OUTPUT_VARIABLE runtime
                    OUTPUT_STRIP_TRAILING_WHITESPACE)
    list(APPEND environment "LD_PRELOAD=${runtime} libstdc++.so.6" ASAN_OPTIONS=detect_leaks=0)
  endif()

  file(GLOB files CONFIGURE_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/test_*.py)
  foreach(file ${files})
    string(REGEX REPLACE ".*/test_(.*)\\.py" "${name}/\\1" test ${file})
    add_test(NAME ${test} COMMAND ${suite_LAUNCHER} ${HITLESS_PYTHON} -B -m pytest -q -p no:cacheprovider ${file})
    # CTest starts with the highest cost, and a long file takes long.
    file(SIZE ${file} size)
    set_tests_properties(${test} PROPERTIES ENVIRONMENT "${environment}" COST ${size})
    if(suite_CORES)
      set_tests_properties(${test} PROPERTIES PROCESSORS ${suite_CORES})
    endif()
    if(suite_TIMEOUT)
      set_tests_properties(${test} PROPERTIES TIMEOUT ${suite_TIMEOUT})
    endif()
    if(suite_WAITS)
      set_tests_properties(${test} PROPERTIES LABELS waits)
    endif()
  endforeach()
endfunction()
