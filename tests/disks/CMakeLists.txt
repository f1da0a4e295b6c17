# They need root and loop devices, and find the programs in build/. sweep.py takes too long for this.
execute_process(COMMAND id -u OUTPUT_VARIABLE user OUTPUT_STRIP_TRAILING_WHITESPACE)
if(NOT user EQUAL 0 OR NOT EXISTS /dev/loop-control OR NOT PROJECT_BINARY_DIR STREQUAL "${PROJECT_SOURCE_DIR}/build")
  return()
endif()

function(disk_test name script)
  add_test(NAME disks.${name} COMMAND ${HITLESS_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/${script}.py ${PROJECT_SOURCE_DIR} ${ARGN})
  set_tests_properties(disks.${name} PROPERTIES PROCESSORS 2 TIMEOUT 600 LABELS waits)
endfunction()

foreach(site single pair lone)
  disk_test(lost_files_of_${site} lost_files ${site})
endforeach()
foreach(script backlog_fills_both_disks full_disk_behind_a_backlog full_disk_erases_wal)
  disk_test(${script} ${script})
endforeach()
