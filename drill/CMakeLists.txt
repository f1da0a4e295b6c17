configure_file(hitless-drill.in ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/hitless-drill @ONLY)
configure_file(hitless-bench.in ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/hitless-bench @ONLY)

foreach(folder application judge wire)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  endif()
endforeach()
